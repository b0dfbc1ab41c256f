#include "core/clock/clock_ledger.h"

#include <utility>

namespace emberline {

namespace {

constexpr unsigned stamp_order = 20;
constexpr Stamp stamp_limit = Stamp{1} << 56;
constexpr std::size_t clocks_max = consoles_max + ClockLedger::retired_max;

void write_stamp(BitWriter& out, Stamp stamp) {
    out.number(static_cast<std::uint64_t>(stamp), stamp_order);
}

Stamp read_stamp(BitReader& in) {
    return static_cast<Stamp>(in.number_up_to(stamp_limit, stamp_order));
}

void write_stamp_or_zero(BitWriter& out, Stamp stamp) {
    out.flag(stamp > 0);
    if (stamp > 0) {
        write_stamp(out, stamp);
    }
}

Stamp read_stamp_or_zero(BitReader& in) {
    return in.flag() ? read_stamp(in) : 0;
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

void ClockLedger::write(BitWriter& out) const {
    write_stamp_or_zero(out, forgotten_through_);
    out.number(clocks_.size());
    for (const Clock& clock : clocks_) {
        write_name(out, clock.name);
        out.number(clock.family);
        out.signed_number(clock.offset);
        write_stamp(out, clock.first);
        write_stamp_or_zero(out, clock.last);
    }
    out.number(sources_.size());
    for (const std::optional<ClockName>& name : sources_) {
        out.flag(name.has_value());
        if (name) {
            out.number(static_cast<std::uint64_t>(find(*name) - clocks_.data()));
        }
    }
    write_stamp_or_zero(out, last_break_);
}

void ClockLedger::read(BitReader& in) {
    forgotten_through_ = read_stamp_or_zero(in);
    clocks_.resize(in.number_up_to(clocks_max));
    for (Clock& clock : clocks_) {
        clock = {.name = read_name(in),
                 .family = static_cast<std::uint8_t>(in.number_up_to(clocks_max)),
                 .offset = unzigzag(in.number_up_to(zigzag(clock_offset_max))),
                 .first = read_stamp(in),
                 .last = read_stamp_or_zero(in)};
        if (find(clock.name) != &clock) {
            in.fail();
        }
    }
    sources_.assign(in.number_up_to(consoles_max), std::nullopt);
    for (std::optional<ClockName>& name : sources_) {
        if (!in.flag()) {
            continue;
        }
        if (const std::uint64_t place = in.number(); place < clocks_.size()) {
            name = clocks_[place].name;
        } else {
            in.fail();
        }
    }
    last_break_ = in.bits_left() > 0 ? read_stamp_or_zero(in) : 0;  // disk format 5 ends before it
}

void write_announcement(BitWriter& out, const ClockAnnouncement& announcement) {
    write_name(out, announcement.name);
    write_stamp(out, announcement.reading);
    out.number(announcement.links.size());
    for (const ClockLink& link : announcement.links) {
        write_name(out, link.name);
        out.number(static_cast<std::uint64_t>(link.lag));
    }
}

ClockAnnouncement read_announcement(BitReader& in) {
    ClockAnnouncement announcement{.name = read_name(in), .reading = read_stamp(in)};
    announcement.links.resize(in.number_up_to(ClockAnnouncement::links_max));
    for (ClockLink& link : announcement.links) {
        link = {read_name(in), static_cast<Stamp>(in.number_up_to(clock_offset_max))};
    }
    return announcement;
}

}  // namespace emberline
