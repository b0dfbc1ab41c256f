#pragma once

#include <boost/asio/ip/address_v4.hpp>
#include <deque>
#include <map>

#include "modem/datagrams.h"
#include "modem/wall_clock.h"

namespace emberline {

// While any client saves power, an access point holds datagrams for a group until its next DTIM beacon, which
// is far too long. It does not hold those for a host that is awake.
//
// So now and then a frame that went to the group is also sent straight to one peer. A node at which such a
// copy overtakes the original says so in its datagrams. It, and all who hear that, then send every peer a
// copy.
class DirectCopies {
public:
    using Address = boost::asio::ip::address_v4;

    static constexpr std::size_t peers_max = 64;  // further hosts get no copies

    explicit DirectCopies(int slowdown) : slowdown_(slowdown) {}

    // Takes a datagram of this mesh, whose frame seems to have `started` then. False if it has come before.
    [[nodiscard]] bool hear(WallTime started, const Address& sender, const AgedFrame& aged);
    [[nodiscard]] bool finds_group_held(WallTime now) const { return now < found_until_; }
    // Who gets a copy of the frame that has just gone to the group.
    [[nodiscard]] std::vector<Address> take_recipients(WallTime now);

private:
    struct Arrival {
        Bytes frame;
        WallTime started;
        bool is_copy = false;
    };

    int slowdown_;
    std::map<Address, WallTime> peers_;  // and when each was last heard
    std::deque<Arrival> arrivals_;       // newest first
    Address probed_;
    WallTime next_probe_ = WallTime::min();
    WallTime found_until_ = WallTime::min();
    WallTime told_until_ = WallTime::min();
};

}  // namespace emberline
