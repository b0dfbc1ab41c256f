// The input is read as an IP link's greeting, and as its packet. What is taken must read back.
#include "core/base/require.h"
#include "core/ip/greeting.h"
#include "core/ip/packet.h"

namespace emberline {
namespace {

void check_codecs(ByteView input) {
    if (const std::optional<ip::Greeting> greeting = ip::decode_greeting(input)) {
        require(ip::decode_greeting(ip::encode_greeting(*greeting)) == greeting, "a greeting reads back");
    }
    if (const std::optional<ip::Packet> packet = ip::decode_packet(input)) {
        const Bytes written = ip::encode_packet(*packet);
        require(ip::encode_packet(ip::decode_packet(written).value()) == written, "a packet reads back");
    }
}

}  // namespace
}  // namespace emberline

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    emberline::check_codecs({data, size});
    return 0;
}
