# The HTTP thread's saturation

With the load of `bin/benchmark --protocol http --server-cpus 10-31 --client-cpus 0-9 --rate 300000 --connections 8192`, a server's only HTTP thread is saturated.
Small checks over HTTP/1.1 now use the protocol loop's gateway, which raised one thread's capacity by about a quarter on a shared machine. A polling loop pauses between its polls.
