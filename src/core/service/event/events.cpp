#include "core/service/event/events.h"

#include <ranges>

#include "core/base/deadline.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

// One quick repeat mends a loss. The later ones are rare, since a backlog of bulletins may be the cause.
constexpr std::array<Duration, 4> repeat_gaps{2s, 8s, 20s, 40s};
constexpr std::size_t tries_at_nearest = 2;
constexpr Duration look_gap = 1s;  // for a way to a console, or a console's key
constexpr Duration disk_gap = 50ms;

// By then three tries by unicast have failed.
constexpr Duration appeal_gap_min = 12s;
constexpr Duration appeal_gap_max = 18s;
// All appeals of one period share a key, so the mesh floods one of them, however many units wait.
constexpr Stamp appeal_period = 5s / stamp_tick;

// All bulletins together take about a frame of each node's in two seconds, after a burst.
constexpr Duration air_time_per_byte = 9ms;
constexpr Duration air_burst = 3s;
constexpr Duration lot_max = 2s;  // so that one console's bulletin reaches the others that waited
constexpr std::size_t bulletin_bytes_max = 430;  // two frames
constexpr Duration gathering_time = 400ms;       // which tells a lone event from the first of many
constexpr int delaying_events_max = 8;
constexpr Duration wait_per_event_min = 200ms;
constexpr Duration wait_per_event_max = 1500ms;
constexpr Stamp bulletin_life = 2min / stamp_tick;
constexpr Duration retiring_gap = 5s;
constexpr Duration spreading_time = 110s;  // on this node's own clock, since mesh time can step
constexpr Duration retelling_wait = 10s;   // in which a bulletin that still stands comes
// The pace allows about 160 in a bulletin's life.
constexpr std::size_t bulletins_max = 512;

}  // namespace

Events::Events(Host host, const Records& records, Seed seed, Instant now)
    : host_(std::move(host)),
      random_(seed),
      own_("event/own/", records, host_.writes, now),
      heard_(heard_events_prefix, records, host_.writes, now),
      unread_(records, host_.writes),
      air_paid_until_(now - air_burst),
      wait_per_event_(random_.between(wait_per_event_min, wait_per_event_max)) {
    // A power cut may have ended their bulletins.
    const Instant due = now + random_.between(retelling_wait, 2 * retelling_wait);
    for (SavedEvents::Item& item : heard_.items() | std::views::values) {
        item.due = item.is_spread ? std::nullopt : std::optional{due};
    }
    plan(now);
}

std::optional<RaisedEvent> Events::raise(Instant now, const std::string& text) {
    require_event_text(text);
    if (own_.items().size() >= waiting_events_max) {
        return std::nullopt;
    }
    const EventId id{random_.below(std::uint64_t{1} << event_id_bits)};
    const RaisedEvent raised{id, own_.add(now, {host_.config.id, id, text}).write};
    on_timer(now);
    return raised;
}

void Events::send_due(Instant now) {
    for (SavedEvents::Item& item :
         own_.items() | std::views::values | std::views::take(events_under_way_max)) {
        if (item.due > now) {
            continue;
        }
        bool is_sent = host_.config.role == Role::console;
        if (is_sent) {
            take(now, item.at(now));
        } else if (const std::vector<NodeId> consoles = host_.consoles(); !consoles.empty()) {
            const NodeId console =
                consoles[item.tries < tries_at_nearest ? 0 : (item.tries - 1) % consoles.size()];
            const std::optional<PairKey> key = host_.trust.key_with(console, end_of_log);
            is_sent = !key || host_.unicast(now, console, seal_event(*key, item.at(now), host_.tip()));
        }
        const Duration gap =
            is_sent ? repeat_gaps.at(std::min(item.tries++, repeat_gaps.size() - 1)) : look_gap;
        item.due = now + random_.between(gap * 3 / 4, gap * 5 / 4);
    }
}

void Events::appeal(Instant now) {
    const Stamp mesh_time = host_.mesh_time(now);
    const Stamp late = mesh_time % appeal_period;
    const NoticeKey name{Topic::event, no_node, static_cast<std::uint64_t>(mesh_time - late)};
    std::vector<NodeId> consoles = host_.applicants();
    std::ranges::copy(host_.admitted(), std::back_inserter(consoles));
    // While bulletins wait for the air, the answer may well be among them.
    if (consoles.empty() || bulletins_.contains(name) || air_paid_until_ > now) {
        return;
    }
    if (const auto key = host_.trust.key_with(consoles[appeals_++ % consoles.size()], end_of_log)) {
        std::vector<TargetReceipt> sealed;
        for (const SavedEvents::Item& item :
             own_.items() | std::views::values | std::views::take(events_under_way_max)) {
            sealed.push_back(seal_event(*key, item.at(now), 0));
        }
        // The earliest has spread farthest, so it wins.
        hear_appeal(now, {name, static_cast<std::uint64_t>(appeal_period - late), write_appeal(sealed)});
    }
}

void Events::hear(Instant now, const TargetReceipt& sealed) {
    const NodeId unit{sealed.place};
    const std::optional<PairKey> key =
        host_.config.role == Role::console ? host_.trust.pair_key(unit) : std::nullopt;
    if (const std::optional<UnitEvent> event = key ? open_event(*key, sealed) : std::nullopt) {
        take(now, *event);
        plan(now);
    }
}

// A unit that repeats one after its bulletin has gone has missed that.
void Events::take(Instant now, const UnitEvent& event) {
    SavedEvents::Item& item = keep(now, event);
    if (!item.bulletin && !is_due(now, item.due)) {
        item.due = now;
    }
}

// Many events at once mean that other consoles have many too, so each then draws a later turn.
std::optional<Instant> Events::bulletin_turn() const {
    std::optional<Instant> oldest;
    int others = -2;  // two may meet by chance
    for (const SavedEvents::Item& item : heard_.items() | std::views::values) {
        oldest = earliest({oldest, item.due});
        others += item.due ? 1 : 0;
    }
    if (!oldest) {
        return std::nullopt;
    }
    return std::max(air_paid_until_ + lot_,
                    *oldest + gathering_time + std::clamp(others, 0, delaying_events_max) * wait_per_event_);
}

SavedEvents::Item& Events::keep(Instant now, const UnitEvent& event) {
    if (const auto known = heard_.find(event); known != heard_.items().end()) {
        return known->second;
    }
    if (heard_.items().size() >= kept_events_max) {
        heard_.erase(heard_.items().begin());
    }
    return heard_.add(now, event, EventCursor{random_.next()}, host_.tip() + 1);
}

void Events::hear(Instant now, const Notice& notice) {
    notice.key.author == no_node ? hear_appeal(now, notice) : hear_bulletin(now, notice);
}

bool Events::pass_on(Instant now, const Notice& notice) {
    const Stamp mesh_time = host_.mesh_time(now);
    const auto at = static_cast<Stamp>(notice.key.detail);
    if (std::cmp_greater(notice.key.detail, mesh_time + 1) || mesh_time >= at + bulletin_life ||
        bulletins_.size() >= bulletins_max || !host_.gossip.post(notice)) {
        return false;
    }
    bulletins_[notice.key] = at;
    return true;
}

void Events::hear_appeal(Instant now, const Notice& appeal) {
    const std::vector<TargetReceipt> events = read_appeal(appeal.body);
    if (events.empty() || !pass_on(now, appeal)) {
        return;
    }
    for (const TargetReceipt& sealed : events) {
        hear(now, sealed);
    }
    plan(now);
}

void Events::hear_bulletin(Instant now, const Notice& bulletin) {
    const std::vector<UnitEvent> events = events_in(bulletin.body);
    if (events.empty() || !pass_on(now, bulletin)) {
        return;
    }
    air_paid_until_ =
        std::max(air_paid_until_, now - air_burst) + std::ssize(bulletin.body) * air_time_per_byte;
    lot_ = air_paid_until_ > now ? random_.between({}, lot_max) : Duration{};

    const bool is_console = host_.config.role == Role::console;
    const bool matters = is_console || std::ranges::count(events, host_.config.id, &UnitEvent::unit) > 0;
    const auto key = matters ? host_.trust.console_key(bulletin.key.author, end_of_log) : std::nullopt;
    if (key && is_bulletin_of(*key, bulletin.body)) {
        read(now, bulletin);
    } else if (is_console) {
        unread_.add(bulletin);
    }
    plan(now);
}

void Events::read(Instant now, const Notice& proven) {
    for (const UnitEvent& event : events_in(proven.body)) {
        if (const auto own = own_.find(event); own != own_.items().end()) {
            own_.erase(own);
            appeal_due_.reset();
            appeals_ = own_.items().empty() ? 0 : appeals_;
        }
        if (host_.config.role == Role::console) {
            SavedEvents::Item& item = keep(now, event);
            item.due.reset();
            item.told = item.bulletin ? item.told : now;
            item.bulletin = proven.key;
        }
    }
}

// Its unit forgets an event that a bulletin names, so this console has saved it by then.
void Events::post_bulletin(Instant now) {
    constexpr std::size_t rest_bytes_max = signature_bytes + 2;
    std::vector<UnitEvent> events;
    BitWriter list;
    for (const SavedEvents::Item& item : heard_.items() | std::views::values) {
        if (is_due(now, item.due) && host_.writes.is_durable(item.write)) {
            write_event(list, item.at(now));
            if (list.bytes().size() + rest_bytes_max > bulletin_bytes_max) {
                break;
            }
            events.push_back(item.at(now));
        }
    }
    if (!events.empty() && host_.trust.standing_at(end_of_log) == Standing::holder) {
        const NoticeKey key{Topic::event, host_.config.id, static_cast<std::uint64_t>(host_.mesh_time(now))};
        if (!bulletins_.contains(key)) {
            hear(now, Notice{key, 0, sign_bulletin(host_.config.credentials.signing.value(), events)});
        }
    }
}

void Events::retire_bulletins(Instant now) {
    const Stamp mesh_time = host_.mesh_time(now);
    std::erase_if(bulletins_, [&](const auto& bulletin) {
        const bool is_old = mesh_time >= bulletin.second + bulletin_life;
        if (is_old) {
            host_.gossip.retire(bulletin.first);
        }
        return is_old;
    });
    for (auto& [number, item] : heard_.items()) {
        if (!item.bulletin || bulletins_.contains(*item.bulletin)) {
            continue;
        }
        item.bulletin.reset();
        if (!item.is_spread && now < item.told + spreading_time) {
            item.due = now;
        } else if (!std::exchange(item.is_spread, true)) {
            heard_.save(number, item);
        }
    }
}

void Events::on_timer(Instant now) {
    if (!is_due(now, deadline_) && own_.items().empty()) {
        return;
    }
    for (const Notice& proven : unread_.take_proven(host_.trust)) {
        read(now, proven);
    }
    retire_bulletins(now);
    send_due(now);
    // No way leads to a console that is not admitted, so an appeal to one waits only for the first try.
    const bool is_hurried = appeal_due_ && appeals_ == 0 && !own_.items().empty() &&
                            own_.items().begin()->second.tries != 1 && !host_.applicants().empty();
    if (is_due(now, appeal_due_) || is_hurried) {
        appeal_due_.reset();
        appeal(now);
    }
    if (is_due(now, bulletin_turn())) {
        post_bulletin(now);
    }
    plan(now);
}

// All nodes retire a bulletin in the same slot, or their digests would differ.
void Events::plan(Instant now) {
    deadline_ = unread_.empty() ? std::nullopt : earliest({if_after(now, deadline_), now + look_gap});
    if (!bulletins_.empty()) {
        const Stamp left =
            std::ranges::min(bulletins_ | std::views::values) + bulletin_life - host_.mesh_time(now);
        deadline_ =
            earliest({deadline_, now + std::clamp<Duration>(left * stamp_tick, stamp_tick, retiring_gap)});
    }
    for (const SavedEvents::Item& item :
         own_.items() | std::views::values | std::views::take(events_under_way_max)) {
        deadline_ = earliest({deadline_, item.due.value_or(now + disk_gap)});
    }
    if (!appeal_due_ && !own_.items().empty() && host_.config.role != Role::console) {
        appeal_due_ = now + random_.between(appeal_gap_min, appeal_gap_max);
    }
    deadline_ = earliest({deadline_, appeal_due_});
    if (const std::optional<Instant> turn = bulletin_turn()) {
        deadline_ = earliest({deadline_, std::max(*turn, now + disk_gap)});
    }
}

bool Events::is_waiting(EventId id) const {
    return std::ranges::any_of(own_.items(), [id](const auto& item) { return item.second.event.id == id; });
}

std::vector<HeardEvent> Events::heard(Instant now, std::optional<EventCursor> after) const {
    std::vector<HeardEvent> events;
    for (auto item = heard_.items().rbegin(); item != heard_.items().rend() && item->second.cursor != after;
         ++item) {
        events.push_back({item->second.at(now), item->second.cursor, item->second.heard_before});
    }
    std::ranges::reverse(events);
    return events;
}

}  // namespace emberline
