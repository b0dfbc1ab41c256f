#include "modem/kiss.h"

#include <gmock/gmock.h>

namespace emberline {
namespace {

using testing::ElementsAre;

std::vector<Bytes> decode_bytewise(const Bytes& line, std::size_t body_bytes_most = 4) {
    KissDecoder decoder{body_bytes_most};
    std::vector<Bytes> frames;
    for (const std::uint8_t& byte : line) {
        decoder.feed({&byte, 1}, [&](ByteView body) { frames.emplace_back(body.begin(), body.end()); });
    }
    return frames;
}

TEST(Kiss, EscapesItsTwoSpecialBytes) {
    const Bytes body{0xC0, 0xDC, 0xDB, 0xDD};
    const Bytes line = kiss_encode(KissCommand::data, body);
    EXPECT_THAT(line, ElementsAre(0xC0, 0, 0xDB, 0xDC, 0xDC, 0xDB, 0xDD, 0xDD, 0xC0));
    EXPECT_THAT(decode_bytewise(line), ElementsAre(body));
}

TEST(Kiss, SkipsAllButWholeDataFrames) {
    const std::vector<Bytes> rubbish{{0, 'b', 'o', 'o', 't'},   // before the first frame's start
                                     {0xC0, 0, 1, 2, 3, 4, 5},  // too long
                                     {0xC0, 6, 1},              // a report of the modem's own
                                     {0xC0, 0, 1, 0xDB, 2},
                                     {0xC0, 0, 1, 0xDB},
                                     {0xC0, 0}};
    for (Bytes line : rubbish) {
        line.insert(line.end(), {0xC0, 0, 7, 0xC0});
        EXPECT_THAT(decode_bytewise(line), ElementsAre(Bytes{7}));
    }
}

TEST(Kiss, AnAx25HeadShiftsEachLetterAndMarksTheLastAddress) {
    EXPECT_THAT(ax25_head("N0CAL-7"), ElementsAre(0x8A, 0x9A, 0x84, 0x8A, 0xA4, 0x40, 0xE0,  // EMBER
                                                  0x9C, 0x60, 0x86, 0x82, 0x98, 0x40, 0x6F, 0x03, 0xF0));
}

}  // namespace
}  // namespace emberline
