#include <algorithm>

#include "core/base/require.h"
#include "core/port/radio.h"
#include "modem/kiss.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    KissDecoder{frame_bytes_max}.feed({data, size}, [](ByteView body) {
        require(!body.empty() && body.size() <= frame_bytes_max, "a frame keeps to its bounds");
        bool same = false;
        KissDecoder{frame_bytes_max}.feed(kiss_encode(KissCommand::data, body),
                                          [&](ByteView again) { same = std::ranges::equal(body, again); });
        require(same, "a frame survives its encoding");
    });
    return 0;
}
