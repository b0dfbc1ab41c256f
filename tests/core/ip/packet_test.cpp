#include "core/ip/packet.h"

#include <gtest/gtest.h>

#include <functional>

#include "core/ip/greeting.h"

namespace emberline::ip {
namespace {

Packet full_packet() {
    Packet packet{.timing = {Instant{Duration{-5}}, Instant{Duration{1} * (1LL << 50)}, 1234},
                  .time = 100'000,
                  .key = 3,
                  .view = 70'000,
                  .commit_point = {99'000, 40},
                  .holding = {99'500, 42},
                  .watermarks = {{31, {100'200, 7}}},
                  .held = {{8, 0}},
                  .report = Report{BootId{9},
                                   Badge::bound_to({1, 2}),
                                   {{40, 77}},
                                   ClockName{5},
                                   ClockLead{.ticks = -80},
                                   {{NodeId{4}, 44}}},
                  .messages = {{31, 100'100, 2, MessageKind::extended, Bytes(message_bytes_max, 1)}},
                  .notices = {{{Topic::roster, NodeId{2}, 3}, 4, {5}}},
                  .checkpoint = {6, 7},
                  .want = IndexRange{1, wanted_entries_max},
                  .entries = Entries{9, {{1}, {2, 3}}, true},
                  .receipts = {{NodeId{4}, {.index = 40, .mac = ReceiptMac{8}}}},
                  .riders = {{1, 2}}};
    packet.inventory = {1, ~std::uint64_t{0}};
    return packet;
}

TEST(IpPacket, ReadsBackWhole) {
    const Packet sent = full_packet();
    const Packet heard = decode_packet(encode_packet(sent)).value();
    EXPECT_EQ(encode_packet(heard), encode_packet(sent));
    EXPECT_EQ(heard.timing.sent, sent.timing.sent);
    EXPECT_EQ(heard.watermarks, sent.watermarks);
    EXPECT_EQ(heard.messages, sent.messages);
    EXPECT_EQ(heard.notices, sent.notices);
    EXPECT_EQ(heard.want, sent.want);
    EXPECT_EQ(heard.receipts, sent.receipts);
}

TEST(IpPacket, CarriesTheLastSlotOfAMeshsLife) {
    EXPECT_EQ(decode_packet(encode_packet({.time = slot_limit - 1})).value().time, slot_limit - 1);
}

TEST(IpPacket, IsRefusedIfItIsCutShortOrRunsOn) {
    Bytes bytes = encode_packet(full_packet());
    for (std::size_t length = 0; length < bytes.size(); ++length) {
        ASSERT_FALSE(decode_packet(ByteView{bytes}.first(length))) << length;
    }
    bytes.push_back(0);
    EXPECT_FALSE(decode_packet(bytes));
}

TEST(IpPacket, IsRefusedWithAFieldPastItsBound) {
    const std::vector<std::function<void(Packet&)>> faults{
        [](Packet& packet) { packet.time = slot_limit; },
        [](Packet& packet) { packet.holding.through = -1; },
        [](Packet& packet) { packet.held[voters_max] = 0; },
        [](Packet& packet) { packet.messages[0].source_index = consoles_max; },
        [](Packet& packet) { packet.messages[0].body.clear(); },
        [](Packet& packet) { packet.messages[0].body.push_back(0); },
        [](Packet& packet) {
            packet.want = IndexRange{1, wanted_entries_max + 1};
        },
        [](Packet& packet) { packet.riders.resize(riders_max + 1); },
        [](Packet& packet) { packet.checkpoint.resize(packet_bytes_max); }};
    for (std::size_t fault = 0; fault < faults.size(); ++fault) {
        Packet packet = full_packet();
        faults[fault](packet);
        EXPECT_FALSE(decode_packet(encode_packet(packet))) << fault;
    }
}

TEST(IpGreeting, ChoosesTheNewestCommonKeyAndBindsBothEnds) {
    const Greeting truck{MeshId{7}, NodeId{1}, {0, 2, 5}};
    const Greeting base{MeshId{7}, NodeId{2}, {0, 2, 3}, OfferedWrap{{1}, SittingName{9}}};
    EXPECT_EQ(decode_greeting(encode_greeting(base)), base);
    EXPECT_EQ(common_key(truck, base), 2);
    EXPECT_EQ(common_key(truck, {MeshId{7}, NodeId{2}, {6}}), std::nullopt);
    EXPECT_FALSE(obstacle(truck, base));
    EXPECT_TRUE(obstacle(truck, truck));
    EXPECT_TRUE(obstacle(truck, {MeshId{8}, NodeId{2}, {0}}));
    EXPECT_NE(shared_key({1}, truck, base), shared_key({1}, base, truck));
    EXPECT_NE(shared_key({1}, truck, base), shared_key({2}, truck, base));
}

}  // namespace
}  // namespace emberline::ip
