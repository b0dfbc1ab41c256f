#pragma once

namespace emberline {

enum class Peer { this_machine, elsewhere, gone };

// Where a connected socket leads. Only within this machine may a secret go without TLS.
[[nodiscard]] Peer locate_peer(int socket);

}  // namespace emberline
