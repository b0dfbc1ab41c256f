#include <gtest/gtest.h>

#include "airlink/link/datagram_cipher.h"
#include "airlink/link/messages.h"
#include "airlink/link/peer_link.h"
#include "core/base/require.h"
#include "modem/endpoint.h"

namespace emberline::airlink {
namespace {

constexpr MeshKey key{1, 2, 3};
constexpr std::uint64_t widest = std::numeric_limits<std::uint64_t>::max();
constexpr Instant farthest = Instant::min();

TEST(DatagramCipher, OpensOnlyWhatTheOtherEndSealedUnderTheKey) {
    DatagramCipher medium{key, LinkEnd::medium};
    const Bytes message{7, 8, 9};
    const Bytes datagram = DatagramCipher{key, LinkEnd::peer}.seal(message);
    EXPECT_TRUE(std::ranges::equal(medium.open(datagram).value(), message));

    EXPECT_FALSE(medium.open(DatagramCipher{MeshKey{4}, LinkEnd::peer}.seal(message)));
    EXPECT_FALSE(medium.open(medium.seal(message)));
    for (std::size_t place = 0; place < datagram.size(); ++place) {
        Bytes altered = datagram;
        altered[place] ^= 1U;
        EXPECT_FALSE(medium.open(altered));
        EXPECT_FALSE(medium.open(ByteView{datagram}.first(place)));
    }
}

TEST(Messages, TheLargestFitOneDatagramAndComeBackWhole) {
    const Send send{{farthest, Bytes(frame_bytes_max, 1), true}, Purpose::request};
    const std::vector<bool> all(cluster_nodes_max, true);
    for (const Answer& answer :
         {Answer{std::vector(answer_sends_max, send), farthest, {true, WakeGrid{farthest, Duration::max()}}},
          Answer{.deadline = farthest, .orders = Orders{all, all}}}) {
        const Bytes bytes = encode(PeerMessage{first_runner_peer, widest, widest,
                                               Join{widest, TrueTime::max(), widest}, widest, answer});
        EXPECT_EQ(encode(decode_peer_message(bytes).value()), bytes);
        EXPECT_LE(DatagramCipher(key, LinkEnd::peer).seal(bytes).size(), datagram_bytes_max);
    }
    for (const RadioEvent& event :
         std::initializer_list<RadioEvent>{Noise{farthest, farthest}, HeardFrame{farthest, -1, Bytes(1)},
                                           HeardFrame{farthest, -1, Bytes(240)}}) {
        const Bytes bytes = encode(Turn{widest, widest, farthest, TrueTime::max(),
                                        std::vector(turn_event_bytes_max / event_bytes(event), event)});
        EXPECT_EQ(encode(decode_medium_message(bytes).value()), bytes);
        EXPECT_LE(DatagramCipher(key, LinkEnd::medium).seal(bytes).size(), datagram_bytes_max);
    }
}

TEST(Messages, AnAnswerThatWouldBreakTheMediumIsDropped) {
    EXPECT_FALSE(decode_peer_message(encode(PeerMessage{.answer = {.settings = {.grid = WakeGrid{}}}})));
    EXPECT_FALSE(decode_peer_message(encode(PeerMessage{.answer = {.sends = {{.purpose = Purpose{99}}}}})));
}

TEST(PeerLink, AfterACutNeitherAPulseNorAnOldTurnTellsTheTime) {
    boost::asio::io_context loop;
    boost::asio::ip::udp::socket medium{loop, {boost::asio::ip::address_v4::loopback(), 0}};
    DatagramCipher cipher{key, LinkEnd::medium};
    PeerLink link{loop, medium.local_endpoint(), key, 1};
    std::uint64_t turns = 0;
    link.start([&](const Turn& turn) { turns = turn.number; });
    Bytes datagram(datagram_bytes_max);
    boost::asio::ip::udp::endpoint peer;
    datagram.resize(medium.receive_from(boost::asio::buffer(datagram), peer));
    const SessionId session = decode_peer_message(cipher.open(datagram).value()).value().session;
    const auto send_until = [&](const MediumMessage& message, const auto& is_done) {
        medium.send_to(boost::asio::buffer(cipher.seal(encode(message))), peer);
        while (!is_done()) {
            loop.run_one();
        }
    };
    const auto give_turn = [&](std::uint64_t number) {
        send_until(Turn{.session = session, .number = number}, [&] { return turns == number; });
    };

    give_turn(1);
    while (link.hears_medium()) {
        loop.run_one();
    }
    send_until(Pulse{session}, [&] { return link.hears_medium(); });
    EXPECT_FALSE(link.knows_the_time());
    give_turn(2);
    EXPECT_FALSE(link.knows_the_time());
    give_turn(3);
    EXPECT_TRUE(link.knows_the_time());
}

TEST(PeerLink, APeerTooBusyForKeepalivesStillAsksASilentMediumForAPulse) {
    boost::asio::io_context loop;
    boost::asio::ip::udp::socket medium{loop, {boost::asio::ip::address_v4::loopback(), 0}};
    PeerLink link{loop, medium.local_endpoint(), key, 1};
    link.start([](const Turn&) {});
    link.ask_for_turn();
    DatagramCipher cipher{key, LinkEnd::medium};
    PeerMessage message;
    for (Bytes datagram(datagram_bytes_max); !message.wants_turn;) {
        const std::size_t length = medium.receive(boost::asio::buffer(datagram));
        message = decode_peer_message(cipher.open(ByteView{datagram}.first(length)).value()).value();
    }
    EXPECT_TRUE(message.wants_pulse);
}

TEST(Endpoint, NeedsAHostAndAPort) {
    EXPECT_EQ(resolve_udp("localhost:7500"), resolve_udp("127.0.0.1:7500"));
    EXPECT_TRUE(resolve_udp("[::1]:7500").address().is_v6());
    for (const char* text : {"", "7500", ":7500", "127.0.0.1", "127.0.0.1:", "127.0.0.1:65536"}) {
        EXPECT_THROW((void)resolve_udp(text), InputError) << text;
    }
}

}  // namespace
}  // namespace emberline::airlink
