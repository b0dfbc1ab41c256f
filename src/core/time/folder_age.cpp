#include "core/time/folder_age.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "core/replica/view/view.h"

namespace emberline {

namespace {

constexpr std::size_t forgotten_spans_max = 8;
// That makes about 90 writes in three days.
constexpr Stamp saving_gap_min = std::chrono::seconds{2} / stamp_tick;
constexpr Stamp saving_share = 8;
constexpr Stamp commit_lead_max = ordering::usual_lead_max + ordering::head_start;
constexpr std::size_t spans_max = 255;
constexpr std::uint64_t spans_follow = ordering::stamp_max + 1;  // where format 3 has its first leap

void write_stamp(BitWriter& out, Stamp stamp) {
    out.number(static_cast<std::uint64_t>(stamp));
}

Stamp read_stamp(BitReader& in) {
    return static_cast<Stamp>(in.number_up_to(ordering::stamp_max));
}

}  // namespace

Stamp FolderAge::Span::final_age() const {
    return origin ? surely_passed(last - commit_lead_max - *origin) : 0;
}

bool FolderAge::follow(std::span<const Era> eras) {
    bool has_changed = false;
    for (Span& span : spans_) {
        const auto era = std::ranges::find(eras, span.clock, &Era::clock);
        if (era == eras.end()) {
            has_changed |= std::exchange(span.is_open, false);
        } else if (era->at_boot && span.origin) {
            age_at_boot_ = std::max(age_at_boot_, surely_passed(era->at_boot->least - *span.origin));
        }
    }
    for (const Era& era : eras) {
        has_changed |= note(era);
    }
    if (has_changed) {
        thin_out(eras);
    }
    return has_changed;
}

bool FolderAge::note_uptime(Duration uptime) {
    uptime_ = uptime;
    const Stamp age = age_min();
    const bool is_due = age >= age_saved_ + std::max(saving_gap_min, age_saved_ / saving_share);
    age_saved_ = is_due ? age : age_saved_;
    return is_due;
}

bool FolderAge::note(const Era& era) {
    const auto found = std::ranges::find(spans_, era.clock, &Span::clock);
    const bool is_new = found == spans_.end();
    Span& span = is_new ? spans_.emplace_back(Span{.clock = era.clock}) : *found;
    const bool has_changed = is_new || span.first != era.first || span.is_open != era.is_open ||
                             (!era.is_open && era.last > span.last) || (era.at_boot && !span.origin);
    span.first = era.first;
    span.last = std::max(span.last, era.last);
    span.is_open = era.is_open;
    if (era.at_boot && !span.origin) {
        span.origin = era.at_boot->most - age_at_boot_;
    }
    return has_changed;
}

// The stamps of a span that is dropped count from the end of the one before it.
void FolderAge::thin_out(std::span<const Era> eras) {
    while (spans_.size() > eras.size() + forgotten_spans_max) {
        spans_.erase(std::ranges::min_element(spans_, {}, [&](const Span& span) {
            return std::tuple{std::ranges::count(eras, span.clock, &Era::clock), span.last - span.first,
                              -span.last};
        }));
    }
}

Stamp FolderAge::age_at(Stamp stamp, Stamp lead) const {
    Stamp earlier = 0;
    std::optional<Stamp> within;
    for (const Span& span : spans_) {
        if (stamp > span.last) {
            earlier = std::max(earlier, span.final_age());
        } else if (stamp >= span.first) {
            const Stamp age = span.origin ? surely_passed(stamp - lead - *span.origin) : 0;
            within = std::min(within.value_or(age), age);
        }
    }
    return std::max(earlier, within.value_or(0));
}

bool FolderAge::began_before(Stamp time, Stamp stamp) const {
    const auto may_have_made_it = [&](const Span& span) { return span.first <= stamp && stamp <= span.last; };
    return std::ranges::any_of(spans_, may_have_made_it) &&
           std::ranges::all_of(spans_, [&](const Span& span) {
               // A start that was saved before this span is on another clock than its origin.
               const bool is_on_its_clock = time >= span.first || &span == &spans_.front();
               return !may_have_made_it(span) ||
                      (is_on_its_clock && span.origin && time > *span.origin + clock_margin);
           });
}

bool FolderAge::may_follow_submission(const Entry& entry, Pace pace) const {
    if (entry.span && entry.span->start && began_before(*entry.span->start, entry.stamp)) {
        return false;
    }
    if (entry.waited_s == waited_unknown && !entry.long_wait_s) {
        return true;  // nobody knows how long it has waited
    }
    const auto ticks = [&](std::uint32_t wait_s) {
        return pace.on_clock(std::chrono::seconds{wait_s}) / stamp_tick;
    };
    const std::uint32_t wait_s =
        entry.waited_s == waited_unknown ? entry.long_wait_s.value_or(0) : entry.waited_s;
    const Stamp lead = entry.lead.value_or(ordering::usual_lead_max);
    // The date covers only the commands that were in order then, so a later stamp needs an age too.
    const auto may_be_older = [&](Stamp stamp, Stamp lead_max) {
        return stamp <= installed_ || age_at(stamp, lead_max) <= 0;
    };
    // A console that has restarted counts in mesh time, from its commit point when the command came.
    const bool may_be_stamps = entry.waited_s == waited_unknown && entry.long_wait_s;
    const Stamp came = entry.stamp - lead - ticks(wait_s);
    // It counts its sender's wait back on its latest clock, which says too little if time stepped meanwhile.
    const bool may_span_step = std::ranges::any_of(
        spans_, [&](const Span& span) { return came < span.first && span.first <= entry.stamp; });
    const bool may_be_time = !may_be_stamps || wait_s >= waited_unknown || may_span_step;
    return may_be_older(entry.stamp, lead) || (may_be_stamps && may_be_older(came, commit_lead_max)) ||
           (may_be_time && ticks(wait_s) > age_at(entry.stamp, lead));
}

Bytes FolderAge::record() const {
    BitWriter out;
    write_stamp(out, installed_);
    out.number(spans_follow);
    write_stamp(out, age_saved_);
    out.number(spans_.size());
    for (const Span& span : spans_) {
        write_name(out, span.clock);
        write_stamp(out, span.first);
        write_stamp(out, span.last);
        out.flag(span.is_open);
        out.flag(span.origin.has_value());
        out.signed_number(span.origin.value_or(0));
    }
    return std::move(out).take();
}

std::optional<FolderAge> FolderAge::read(ByteView record, Stamp commit_point, Pace pace) {
    BitReader in{record};
    FolderAge age{read_stamp(in)};
    if (!in.ok()) {
        return std::nullopt;
    }
    if (BitReader ahead = in; ahead.number() == spans_follow) {
        age.read_spans(ahead, commit_point);
    } else {
        age.read_leaps(in, commit_point, pace);
    }
    for (const Span& span : age.spans_) {
        age.age_at_boot_ = std::max(age.age_at_boot_, span.final_age());
    }
    return age;
}

void FolderAge::read_spans(BitReader& in, Stamp commit_point) {
    age_at_boot_ = age_saved_ = read_stamp(in);
    spans_.resize(static_cast<std::size_t>(in.number_up_to(spans_max)));
    for (Span& span : spans_) {
        span = {read_name(in), read_stamp(in), read_stamp(in), in.flag()};
        span.last = span.is_open ? commit_point : span.last;
        const bool has_origin = in.flag();
        const Stamp origin = unzigzag(in.number_up_to(zigzag(ordering::stamp_max)));
        span.origin = has_origin ? std::optional{origin} : std::nullopt;
    }
    if (!in.ok()) {
        spans_.clear();
        age_at_boot_ = age_saved_ = 0;
    }
}

// Formats 2 and 3 add a lead and a second to their date. The latter then lists its node's steps.
void FolderAge::read_leaps(BitReader& in, Stamp commit_point, Pace pace) {
    const Stamp added = ordering::usual_lead_max + pace.on_clock(std::chrono::seconds{1}) / stamp_tick;
    spans_.push_back({.last = commit_point, .origin = installed_ - added});
    while (spans_.size() <= forgotten_spans_max) {
        const auto [left, landing, age] = std::array{read_stamp(in), read_stamp(in), read_stamp(in)};
        if (!in.ok()) {
            break;
        }
        spans_.back().last = left;
        spans_.push_back({.first = landing, .last = commit_point, .origin = landing - age});
    }
}

}  // namespace emberline
