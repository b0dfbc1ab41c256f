// Sends the medium's datagrams. Most of the medium's work is the kernel waking their receivers,
// so a host with cores to spare does that on several threads. Datagrams may leave in any order.
#pragma once

#include <atomic>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/thread_pool.hpp>

#include "airlink/link/datagram_cipher.h"

namespace emberline::airlink {

class Outbox {
public:
    Outbox(boost::asio::ip::udp::socket& socket, const MeshKey& key);

    void add(const boost::asio::ip::udp::endpoint& to, ByteView message);
    // Everything added so far is sent, or under way.
    void flush();

private:
    using Batch = std::vector<std::pair<boost::asio::ip::udp::endpoint, Bytes>>;

    void send(const Batch& batch);

    boost::asio::ip::udp::socket& socket_;
    DatagramCipher cipher_;
    Batch batch_;
    std::atomic<int> batches_waiting_ = 0;
    std::optional<boost::asio::thread_pool> senders_;  // last, so that its threads end first
};

}  // namespace emberline::airlink
