# Where the time goes

**The question for separate machines.** At full size, which stage makes a typical request wait, which makes the slowest 1% wait, and are the machines
busy or waiting meanwhile? One machine cannot hold five copies of 8 GiB or give twelve nodes their own cores, and it hides what a wake-up costs on a small guest.
The smallest cluster that answers is the main job's own: twelve machines, one for the clients, and one for the bare container.
