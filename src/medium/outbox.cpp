#include "medium/outbox.h"

#include <sched.h>

#include <boost/asio/post.hpp>
#include <utility>

namespace emberline::airlink {

namespace {

// Handing a batch over costs about as much as sending one datagram.
constexpr std::size_t batch_datagrams = 8;
// With this many waiting, the caller sends for itself, and so slows down.
constexpr int batches_waiting_max = 256;
// More would wait for the one thread that feeds them.
constexpr int senders_max = 6;

int usable_cores() {
    cpu_set_t cores;
    return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace

Outbox::Outbox(boost::asio::ip::udp::socket& socket, const MeshKey& key)
    : socket_(socket), cipher_(key, LinkEnd::medium) {
    // Half of the cores are left to the nodes.
    if (const int senders = std::min(usable_cores() / 2 - 1, senders_max); senders > 0) {
        senders_.emplace(senders);
    }
}

void Outbox::add(const boost::asio::ip::udp::endpoint& to, ByteView message) {
    batch_.emplace_back(to, cipher_.seal(message));
    if (senders_ && batch_.size() >= batch_datagrams && batches_waiting_ < batches_waiting_max) {
        ++batches_waiting_;
        boost::asio::post(*senders_, [this, batch = std::exchange(batch_, {})] {
            send(batch);
            --batches_waiting_;
        });
    }
}

void Outbox::flush() {
    send(batch_);
    batch_.clear();
}

void Outbox::send(const Batch& batch) {
    for (const auto& [to, datagram] : batch) {
        // A datagram that cannot leave is one more lost datagram.
        boost::system::error_code ignored;
        socket_.send_to(boost::asio::buffer(datagram), to, 0, ignored);
    }
}

}  // namespace emberline::airlink
