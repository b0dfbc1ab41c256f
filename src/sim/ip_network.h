#pragma once

#include <deque>

#include "sim/simulated_host.h"

namespace emberline {

// A scenario's IP links, as TCP gives them: bytes come in order, late after a short outage, and never after a
// reset. It also plays the part of the daemon that dials. A comparison of the keys stands in for TLS.
class IpNetwork {
public:
    using Visit = std::function<void(Station, const std::function<void(Node&, Instant)>&)>;

    // `call` makes a call into a running node.
    IpNetwork(const Scenario& scenario, const std::deque<SimulatedHost>& hosts, const Medium& medium,
              SimulationObserver& observer, Visit call);

    [[nodiscard]] bool has_end_at(Station station) const;
    [[nodiscard]] TrueTime next_event() const { return events_.empty() ? forever : events_.begin()->first; }
    void run_next();
    void carry_out(Station station, ip::StreamEffects effects);

private:
    enum End : std::uint8_t { dialler, listener };

    struct Link {
        IpLink spec;
        std::array<Station, 2> stations{};
        std::array<TrueTime, 2> free_at{TrueTime::min(), TrueTime::min()};  // from each end
        std::vector<ip::StreamId> streams;
        TrueTime dials_at = TrueTime::min();
    };
    struct Stream {
        Link* link = nullptr;
        std::array<std::uint32_t, 2> boots{};
        TrueTime dials_until{};
        std::array<bool, 2> is_open{};
        KeyNumber key = 0;
        std::array<std::deque<std::function<void(Stream&)>>, 2> held;          // for each end
        std::array<TrueTime, 2> arrives_at{TrueTime::min(), TrueTime::min()};  // the last from each end
    };

    void at(TrueTime time, std::function<void()> work) { events_.emplace(time, std::move(work)); }
    // `work` runs at the other end once so many bytes have got there, if that boot still lives.
    void cross(ip::StreamId id, End from, std::size_t bytes, std::function<void(Stream&)> work);
    void arrive(ip::StreamId id, End end, const std::function<void(Stream&)>& work);
    void hand_over(ip::StreamId id, End end);
    [[nodiscard]] bool lives(const Stream& stream, End end) const;
    void tend(Link& link);
    void dial(Link& link, std::optional<KeyNumber> after);
    void shake_hands(ip::StreamId id, Stream& stream, std::optional<KeyNumber> after);
    void refuse(ip::StreamId id, End from, const ip::Greeting& greeting);
    void open(ip::StreamId id, Stream& stream, End end, const ip::Session& session);

    const std::deque<SimulatedHost>& hosts_;
    const Medium& medium_;
    SimulationObserver& observer_;
    Visit call_;
    Random random_;
    std::deque<Link> links_;
    std::map<ip::StreamId, Stream> streams_;
    std::uint64_t last_id_ = 0;
    std::multimap<TrueTime, std::function<void()>> events_;
};

}  // namespace emberline
