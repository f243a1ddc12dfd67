-- The work of pgbench's usual transaction. Statements that are joined by \; go in one message.
\set account random(1, 100000 * :scale)
\set teller random(1, 10 * :scale)
\set branch random(1, :scale)
\set amount random(-5000, 5000)
begin \;
update pgbench_accounts set abalance = abalance + :amount where aid = :account \;
select abalance from pgbench_accounts where aid = :account \;
update pgbench_tellers set tbalance = tbalance + :amount where tid = :teller \;
update pgbench_branches set bbalance = bbalance + :amount where bid = :branch \;
insert into pgbench_history (aid, tid, bid, delta, mtime) values (:account, :teller, :branch, :amount, now()) \;
commit;
