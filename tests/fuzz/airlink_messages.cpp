#include "airlink/link/messages.h"
#include "core/base/require.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    using namespace emberline::airlink;
    if (const auto message = decode_peer_message({data, size})) {
        require(decode_peer_message(encode(*message)).has_value(), "what was read can be written");
    }
    if (const auto message = decode_medium_message({data, size})) {
        require(decode_medium_message(encode(*message)).has_value(), "what was read can be written");
    }
    return 0;
}
