# Dating a request that came to a frozen console

## The problem

`TCP_INFO` dates only a connection's last bytes. If a TLS goodbye follows a request, a stale "open" and a fresh "close" look alike. Release 3.0.0 took both for fresh, and the first fix took both for stale.

| option | verdict |
| --- | --- |
| send both with no greatest age | the "close" is obeyed, but a fresh "open" fails and an expired one is logged. Kept only for what doubt is left |
| the socket's receive timestamps | not built: the kernel merges queued segments, and keeps the later time |
| a thread or a child that watches the sockets | not built: whatever freezes the node usually freezes it too |
| timerfds beside the sockets in one epoll set, whose ready list is in order | not built: each tick takes a descriptor, and connections have nearly all |
| **sockets and POSIX timers raise one blocked real-time signal** | chosen. The queue keeps their order, with no thread, descriptor or privilege |

## What it costs

A console holds 840 timers, and reads a signal for each packet of its API. Relays have none. Neither cost was measured.

## What is left

A signal does not say how many bytes came. So a request from the middle of a pipeline is dated only by the pipeline's first and last bytes. Past two minutes of a freeze, a followed request is dated within 15 s. Either goes out with no greatest age, and only a routine command other than "close" can expire by that doubt.
