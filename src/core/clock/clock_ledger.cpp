#include "core/clock/clock_ledger.h"

#include <utility>

#include "core/base/two_way.h"

namespace emberline {

namespace {

using namespace two_way;

constexpr Range stamps{.most = std::uint64_t{1} << 56U, .order = 20};
constexpr std::size_t clocks_max = consoles_max + ClockLedger::retired_max;

void code_stamp_or_zero(auto& io, auto& stamp) {
    if (flag(io, stamp > 0)) {
        number(io, stamp, stamps);
    }
}

void code_announcement(auto& io, auto& announcement) {
    bits(io, announcement.name, clock_name_bits);
    number(io, announcement.reading, stamps);
    list(io, announcement.links, {ClockAnnouncement::links_max}, [&](auto& link) {
        bits(io, link.name, clock_name_bits);
        number(io, link.lag, {clock_offset_max});
    });
}

}  // namespace

const ClockLedger::Clock* ClockLedger::find(ClockName name) const {
    const auto found = std::ranges::find(clocks_, name, &Clock::name);
    return found == clocks_.end() ? nullptr : &*found;
}

ClockLedger::Clock& ClockLedger::at(ClockName name) {
    return *std::ranges::find(clocks_, name, &Clock::name);
}

std::optional<ClockName> ClockLedger::name_at(SourceIndex source) const {
    return source < sources_.size() ? sources_[source] : std::nullopt;
}

bool ClockLedger::is_in_use(const Clock& clock) const {
    return std::ranges::count(sources_, std::optional{clock.name}) > 0;
}

bool ClockLedger::is_current(const Clock& clock) const {
    const auto comes_first = [&](const Clock& other) { return is_in_use(other) || other.last > clock.last; };
    return is_in_use(clock) || std::ranges::none_of(clocks_, comes_first);
}

// Whether the order's time runs on unbroken if that source stamps by that clock.
bool ClockLedger::keeps_time(SourceIndex source, ClockName name) const {
    const Clock* const clock = find(name);
    return clock != nullptr && is_current(*clock) && name_at(source).value_or(name) == name;
}

void ClockLedger::announce(SourceIndex source, const ClockAnnouncement& announcement, Stamp last_command,
                           Stamp stamp) {
    const auto is_renamed = [&](const ClockLink& link) {
        return link.lag == 0 && keeps_time(source, link.name);
    };
    if (!keeps_time(source, announcement.name) && std::ranges::none_of(announcement.links, is_renamed)) {
        last_break_ = stamp;
    }
    leave(source, last_command);
    if (find(announcement.name) == nullptr) {
        std::uint8_t family = 0;
        while (std::ranges::count(clocks_, family, &Clock::family) > 0) {
            ++family;
        }
        clocks_.push_back({.name = announcement.name, .family = family, .first = announcement.reading});
    }
    Clock& clock = at(announcement.name);
    clock.first = std::min(clock.first, announcement.reading);
    sources_.resize(std::max<std::size_t>(sources_.size(), source + 1U));
    sources_[source] = announcement.name;
    for (const ClockLink& former : announcement.links) {
        link(announcement.name, former);
    }
    prune();
}

void ClockLedger::link(ClockName name, const ClockLink& link) {
    if (link.name == name || find(link.name) == nullptr) {
        return;
    }
    const Clock own = at(name);
    const Clock other = at(link.name);
    for (Clock& clock : clocks_) {
        if (clock.family == own.family && own.family != other.family) {
            clock.family = other.family;
            clock.offset = std::clamp(clock.offset - own.offset + other.offset + link.lag, -clock_offset_max,
                                      clock_offset_max);
        }
    }
    // After a step each source has a name of its own for a moment, and those must not push older clocks out.
    if (link.lag == 0 && !is_in_use(other)) {
        at(name).first = std::min(own.first, other.first);
        at(name).last = std::max(own.last, other.last);
        std::erase(clocks_, other);
    }
}

// A source of an earlier release announced nothing.
void ClockLedger::count_command(SourceIndex source, Stamp stamp) {
    if (!name_at(source)) {
        forgotten_through_ = stamp;
    }
}

void ClockLedger::drop(SourceIndex source, Stamp last_command) {
    leave(source, last_command);
    prune();
}

void ClockLedger::leave(SourceIndex source, Stamp last_command) {
    if (const std::optional<ClockName> name = name_at(source)) {
        if (Clock& clock = at(*name); last_command >= clock.first) {
            clock.last = std::max(clock.last, last_command);
        }
        sources_[source].reset();
    }
}

void ClockLedger::prune() {
    std::erase_if(clocks_, [&](const Clock& clock) { return clock.last == 0 && !is_in_use(clock); });
    const auto is_retired = [&](const Clock& clock) { return !is_in_use(clock); };
    while (std::cmp_greater(std::ranges::count_if(clocks_, is_retired), retired_max)) {
        const auto oldest = std::ranges::min_element(clocks_, {}, [&](const Clock& clock) {
            return std::pair{is_in_use(clock), clock.last};
        });
        forgotten_through_ = std::max(forgotten_through_, oldest->last);
        clocks_.erase(oldest);
    }
}

std::vector<ClockLedger::Clock> ClockLedger::makers_of(Stamp stamp, std::optional<SourceIndex> source) const {
    std::vector<Clock> makers;
    std::ranges::copy_if(clocks_, std::back_inserter(makers), [&](const Clock& clock) {
        return stamp > forgotten_through_ && stamp >= clock.first &&
               (stamp <= clock.last || (source && name_at(*source) == clock.name));
    });
    return makers;
}

void ClockLedger::code(auto& io, auto& ledger) {
    code_stamp_or_zero(io, ledger.forgotten_through_);
    list(io, ledger.clocks_, {clocks_max}, [&](auto& clock) {
        bits(io, clock.name, clock_name_bits);
        number(io, clock.family, {clocks_max});
        set(io, clock.offset, unzigzag(number(io, zigzag(clock.offset), {zigzag(clock_offset_max)})));
        number(io, clock.first, stamps);
        code_stamp_or_zero(io, clock.last);
        check(io, ledger.find(clock.name) == &clock);
    });
    list(io, ledger.sources_, {consoles_max}, [&](auto& source) {
        maybe(io, source, [&](auto& name) {
            const auto& clocks = ledger.clocks_;
            const std::size_t place = number(
                io, static_cast<std::size_t>(std::ranges::find(clocks, name, &Clock::name) - clocks.begin()));
            check(io, place < clocks.size());
            set(io, name, place < clocks.size() ? clocks[place].name : ClockName{});
        });
    });
}

void ClockLedger::write(BitWriter& out) const {
    code(out, *this);
    code_stamp_or_zero(out, last_break_);
}

void ClockLedger::read(BitReader& in) {
    code(in, *this = {});
    if (in.bits_left() > 0) {  // disk format 5 ends before it
        code_stamp_or_zero(in, last_break_);
    }
}

void write_announcement(BitWriter& out, const ClockAnnouncement& announcement) {
    code_announcement(out, announcement);
}

ClockAnnouncement read_announcement(BitReader& in) {
    ClockAnnouncement announcement;
    code_announcement(in, announcement);
    return announcement;
}

}  // namespace emberline
