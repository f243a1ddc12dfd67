"""Makes each of gRPC's four kinds of call. Its arguments are an address, a host name and a file of certificates."""
import os
import pathlib
import sys

import grpc

address, host, roots = sys.argv[1:]
options = [("grpc.ssl_target_name_override", host), ("grpc.enable_http_proxy", 0)]
channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(pathlib.Path(roots).read_bytes()), options)
small, large = b"small", os.urandom(3 << 20)

assert channel.unary_unary("/Echo/One")(large, timeout=60) == large
assert list(channel.unary_stream("/Echo/Twice")(small, timeout=60)) == [small, small]
assert channel.stream_unary("/Echo/Last")(iter([large, small]), timeout=60) == small
assert list(channel.stream_stream("/Echo/Each")(iter([small, large]), timeout=60)) == [small, large]
assert channel.unary_unary("/Echo/Missing").future(small, timeout=60).code() == grpc.StatusCode.UNIMPLEMENTED
