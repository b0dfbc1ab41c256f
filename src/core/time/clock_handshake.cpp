#include "core/time/clock_handshake.h"

#include <boost/container/static_vector.hpp>
#include <utility>

#include "core/base/backoff.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;
using Rank = OwnClock::Rank;

constexpr unsigned coined_order = 10;
constexpr std::size_t echoes_max = 4;  // in one hello; more leave it no room for its links
constexpr std::size_t waiters_max = 32;
constexpr Duration waiter_memory = 60s;
constexpr int echoes_enough = 2;

constexpr Duration delay_per_neighbour = 100ms;
// Hellos that do not help, as to a neighbour that cannot hear, grow rare.
constexpr Backoff hello_gap{.first = 500ms, .quick_tries = 6, .longest = 10s};

using Echoes = boost::container::static_vector<ClockName, echoes_max>;

struct Said {
    ClockName name{};
    std::optional<Rank> rank;
    Echoes echoes;
};

Said read_said(BitReader& in, BootId sender) {
    if (!in.flag()) {
        return {OwnClock::private_name(sender, in.number())};
    }
    Said said{read_name(in)};
    said.rank = Rank{in.number_up_to(clock_offset_max, coined_order), said.name};
    said.echoes.resize(in.number_up_to(echoes_max));
    std::ranges::generate(said.echoes, [&] { return read_name(in); });
    return said;
}

bool outranks(const std::optional<Rank>& one, const std::optional<Rank>& other) {
    return one && (!other || *one < *other);
}

}  // namespace

bool ClockHandshake::can_serve(const Waiter& waiter) const {
    return outranks(clock_.rank(), waiter.rank);
}

void ClockHandshake::add(Waiter waiter) {
    if (std::ranges::count(known_, waiter.name) == 0) {
        known_.resize(std::min(known_.size(), waiters_max - 1));
        known_.insert(known_.begin(), waiter.name);
        tries_ = 0;
    }
    std::erase_if(waiters_, [&](const Waiter& earlier) { return earlier.name == waiter.name; });
    waiters_.resize(std::min(waiters_.size(), waiters_max - 1));
    waiters_.insert(waiters_.begin(), waiter);
}

// A neighbour that was heard before this node's clock stepped may still lag, so it must ask again.
void ClockHandshake::drop_outdated(Instant now) {
    if (std::exchange(steps_, clock_.steps()) != clock_.steps()) {
        waiters_.clear();
        tries_ = 0;
    }
    std::erase_if(waiters_, [&](const Waiter& waiter) { return now > waiter.heard + waiter_memory; });
}

void ClockHandshake::write(Instant now, BitWriter& out) {
    drop_outdated(now);
    const std::optional<Rank> rank = clock_.rank();
    out.flag(rank.has_value());
    if (rank) {
        write_name(out, rank->name);
        out.number(rank->coined, coined_order);
        Echoes echoes;
        for (const Waiter& waiter : waiters_) {
            if (can_serve(waiter) && echoes.size() < echoes_max) {
                echoes.push_back(waiter.name);
            }
        }
        out.number(echoes.size());
        std::ranges::for_each(echoes, [&](ClockName name) { write_name(out, name); });
        std::erase_if(waiters_,
                      [&](const Waiter& waiter) { return std::ranges::count(echoes, waiter.name); });
    } else {
        out.number(clock_.steps());
    }
    is_asking_ = false;
    if (std::exchange(due_, std::nullopt)) {
        tries_ = now > said_ + waiter_memory ? 1 : tries_ + 1;
        said_ = now;
    }
}

// Others that have its old name need no handshake of their own, so it echoes that name too.
void ClockHandshake::adopt(Instant now, Rank rank) {
    if (const std::optional<Rank> old = clock_.rank()) {
        add({.name = old->name, .rank = old, .heard = now});
    }
    clock_.adopt(rank);
    is_asking_ = awaits_echo_ = false;
    tries_ = 0;
    due_.reset();
}

void ClockHandshake::hear(Instant now, BootId sender, BitReader& in, std::size_t neighbours) {
    const Said said = read_said(in, sender);
    const Waiter theirs{said.name, said.rank, sender, now};
    const Echoes& echoes = said.echoes;
    if (!in.ok()) {
        return;
    }
    has_heard_anyone_ = true;
    drop_outdated(now);
    for (Waiter& waiter : waiters_) {
        waiter.echoes += static_cast<int>(std::ranges::count(echoes, waiter.name));
    }
    std::erase_if(waiters_, [&](const Waiter& waiter) {
        return waiter.sender == sender || waiter.echoes >= echoes_enough;
    });
    if (outranks(theirs.rank, clock_.rank())) {
        is_asking_ = awaits_echo_ = true;
        if (std::ranges::count(echoes, clock_.name()) > 0) {
            adopt(now, *theirs.rank);
        }
    } else if (theirs.name != clock_.name()) {
        add(theirs);
    } else if (!awaits_echo_) {
        clock_.settle();  // its name has won here
    }
    if (is_asking_ ||
        std::ranges::any_of(waiters_, [&](const Waiter& waiter) { return can_serve(waiter); })) {
        plan_hello(now, neighbours);
    } else {
        due_.reset();
    }
}

void ClockHandshake::skip(BitReader& in) {
    read_said(in, {});
}

void ClockHandshake::ask(Instant now, std::size_t neighbours) {
    is_asking_ = true;
    plan_hello(now, neighbours);
}

void ClockHandshake::plan_hello(Instant now, std::size_t neighbours) {
    const Duration delay_max = delay_per_neighbour * static_cast<Duration::rep>(neighbours);
    const Instant from = tries_ > 0 ? std::max(now, said_ + hello_gap.least_after(tries_)) : now;
    if (!due_ || *due_ > from + delay_max) {
        due_ = from + random_.between({}, delay_max);
    }
}

}  // namespace emberline
