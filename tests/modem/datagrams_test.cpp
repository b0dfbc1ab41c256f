#include "modem/datagrams.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr int slowdown = 2;
const Bytes frame(40, 7);
const MeshKeys keys{{1, MeshKey{1}}, {2, MeshKey{2}}};

TEST(Datagrams, CarryAFrameAndItsAgeUnderAnyKeyThatTheHearerHas) {
    for (const auto& key : keys) {
        const Bytes datagram = Datagrams{slowdown}.write({key}, {9ms, frame});
        const AgedFrame heard = Datagrams{slowdown}.read(keys, datagram).value();
        EXPECT_EQ(heard.age, 9ms);
        EXPECT_TRUE(std::ranges::equal(heard.frame, frame));
    }
}

TEST(Datagrams, NobodyWithoutTheKeyMakesAFrameSeemEarly) {
    const Duration least = air_time(frame.size()) * slowdown;
    const Bytes foreign = Datagrams{slowdown}.write({{1, MeshKey{9}}}, {70ms, frame});
    EXPECT_EQ(Datagrams{slowdown}.read(keys, foreign).value().age, least);
    for (std::size_t place = 0; place < Datagrams::head_bytes; ++place) {
        Bytes altered = Datagrams{slowdown}.write(keys, {9ms, frame});
        altered[place] ^= 1U;
        EXPECT_EQ(Datagrams{slowdown}.read(keys, altered).value().age, least);
    }
}

TEST(Datagrams, OnlyAHolderOfTheKeySetsTheirFlags) {
    for (const bool is_copy : {false, true}) {
        const Bytes datagram = Datagrams{slowdown}.write(keys, {9ms, frame, is_copy, !is_copy});
        const AgedFrame heard = Datagrams{slowdown}.read(keys, datagram).value();
        EXPECT_EQ(std::tuple(heard.age, heard.is_copy, heard.finds_group_held, heard.is_vouched_for),
                  std::tuple(9ms, is_copy, !is_copy, true));
        const AgedFrame foreign = Datagrams{slowdown}.read({{1, MeshKey{9}}}, datagram).value();
        EXPECT_FALSE(foreign.is_copy || foreign.finds_group_held || foreign.is_vouched_for);
    }
}

TEST(Datagrams, ANodeIgnoresItsOwnEchoAndWhatHoldsNoFrame) {
    Datagrams own{slowdown};
    const Bytes datagram = own.write(keys, {9ms, frame});
    EXPECT_FALSE(own.read(keys, datagram));
    EXPECT_FALSE(own.read(keys, Bytes(Datagrams::head_bytes)));
    EXPECT_FALSE(own.read(keys, Bytes(Datagrams::bytes_max + 1)));
}

}  // namespace
}  // namespace emberline
