#include "core/service/event/events.h"

#include <ranges>

#include "core/base/deadline.h"
#include "core/disk/records.h"
#include "core/wire/history_call.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

// One quick repeat mends a loss. The later ones are rare, since a backlog of bulletins may be the cause.
constexpr std::array<Duration, 4> repeat_gaps{2s, 8s, 20s, 40s};
constexpr std::size_t tries_at_nearest = 2;
constexpr std::size_t tries_before_overtaking = 3;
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
constexpr Duration spreading_time = 110s;  // of this node's running, since mesh time can step
constexpr Duration retelling_wait = 10s;   // in which a bulletin that still stands comes
constexpr Duration saving_patience = 5s;
constexpr Duration plea_gap = 60s;
constexpr const char* pleaders_record = "event/pleaders";
// The pace allows about 160 in a bulletin's life.
constexpr std::size_t bulletins_max = 512;

// Of the events heard in that span. It is saved at once, since their ages will lack the time switched off.
void end_doubts(SavedEvents& heard, Instant after, Instant through) {
    for (auto next = heard.items().rbegin(); next != heard.items().rend() && next->second.since > after;
         ++next) {
        if (SavedEvents::Item& item = next->second; item.may_be_revoked && item.since <= through) {
            item.may_be_revoked = false;
            heard.save(next->first, item);
        }
    }
}

}  // namespace

Events::Events(Host host, const Records& records, Seed seed, Instant now)
    : host_(std::move(host)),
      random_(seed),
      own_(own_events_prefix, records, host_.writes, now),
      heard_(heard_events_prefix, records, host_.writes, now),
      unread_(records, host_.writes),
      air_paid_until_(now - air_burst),
      wait_per_event_(random_.between(wait_per_event_min, wait_per_event_max)),
      awake_at_(now) {
    // A power cut may have ended their bulletins.
    const Instant due = now + random_.between(retelling_wait, 2 * retelling_wait);
    for (SavedEvents::Item& item : heard_.items() | std::views::values) {
        item.due = item.is_spread ? std::nullopt : std::optional{due};
    }
    for (BitReader in{record_at(records, pleaders_record)}; in.bits_left() >= node_bits;) {
        pleaders_[static_cast<NodeId>(in.bits(node_bits))] = now;
    }
    plan(now);
}

std::optional<RaisedEvent> Events::raise(Instant now, const std::string& text) {
    require_event_text(text);
    if (own_.items().size() >= waiting_events_max) {
        return std::nullopt;
    }
    const UnitEvent event{.unit = host_.config.id,
                          .id = EventId{random_.below(std::uint64_t{1} << event_id_bits)},
                          .text = text,
                          .raised_before = host_.tip() + 1};
    const RaisedEvent raised{event.id, own_.add(now, event).write};
    if (host_.config.role == Role::console) {
        keep(now, event, host_.trust.order_count());
    }
    on_timer(now);
    return raised;
}

// A console is its own first console, unless its card fails or stalls.
bool Events::needs_another(const SavedEvents::Item& own) {
    if (host_.config.role != Role::console || is_halted_) {
        return true;
    }
    const auto heard = heard_.find(own.event);
    return heard != heard_.items().end() && !host_.writes.is_durable(heard->second.write) &&
           (host_.writes.is_failing() || own.tries > 0);
}

// False if no way is known.
bool Events::send(Instant now, const SavedEvents::Item& item) const {
    const std::vector<NodeId> consoles = host_.consoles();
    if (consoles.empty()) {
        return false;
    }
    const NodeId console = consoles[item.tries < tries_at_nearest ? 0 : (item.tries - 1) % consoles.size()];
    const std::optional<PairKey> key = host_.trust.key_with(console, end_of_log);
    return !key || host_.unicast(now, console, seal_event(*key, item.at(now)));
}

void Events::send_due(Instant now) {
    const auto all = own_.items() | std::views::values;
    for (SavedEvents::Item& item : all | std::views::take(events_under_way_max)) {
        if (item.due > now) {
            continue;
        }
        // A console that cannot save answers none, and should show the later ones all the same.
        auto later = all | std::views::drop(events_under_way_max);
        if (const auto untried = std::ranges::find(later, 0, &SavedEvents::Item::tries);
            item.tries >= tries_before_overtaking && untried != later.end() && send(now, *untried)) {
            (*untried).tries = 1;
        }
        const bool is_console = host_.config.role == Role::console;
        if (is_console) {
            take(now, item.at(now));
        }
        const bool is_sent = (needs_another(item) && send(now, item)) || is_console;
        const Duration gap =
            is_sent ? repeat_gaps.at(std::min(item.tries++, repeat_gaps.size() - 1)) : look_gap;
        item.due = now + random_.between(gap * 3 / 4, gap * 5 / 4);
    }
}

// Each appeal is for the next console. No way leads to an outsider, so its first waits only for the first
// try.
void Events::appeal_if_due(Instant now) {
    if (!appeal_due_ || !needs_another(own_.items().begin()->second)) {
        appeal_due_.reset();
        return;
    }
    const auto last_appeal = [this](NodeId console) {
        return appealed_.contains(console) ? appealed_.at(console) : Instant::min();
    };
    std::vector<NodeId> consoles;
    for (const auto& [console, boot] : host_.outsiders()) {
        consoles.push_back(console);
        if (std::exchange(outsiders_[console], boot) != boot) {
            appealed_.erase(console);  // a new boot may take long to fetch an old notice
        }
    }
    const bool is_hurried = own_.items().begin()->second.tries != 1 &&
                            std::ranges::count(consoles, Instant::min(), last_appeal) > 0;
    if (!is_hurried && now < *appeal_due_) {
        return;
    }
    appeal_due_.reset();
    std::ranges::copy(host_.admitted(), std::back_inserter(consoles));
    // While bulletins wait for the air, the answer may well be among them.
    if (!consoles.empty() && air_paid_until_ <= now) {
        appeal(now, std::ranges::min(consoles, {}, last_appeal), is_hurried);
    }
}

Notice Events::blank_appeal(Instant now, bool is_hurried) const {
    const Stamp mesh_time = host_.mesh_time(now);
    const Stamp late = mesh_time % appeal_period;
    // The earliest has spread farthest, so it wins, but not over a hurried one.
    return {{Topic::event, no_node, static_cast<std::uint64_t>(mesh_time - late)},
            static_cast<std::uint64_t>((is_hurried ? 2 : 1) * appeal_period - late)};
}

void Events::take_up(Instant now, ByteView appeal) {
    Notice notice = blank_appeal(now, false);
    notice.body.assign(appeal.begin(), appeal.end());
    hear_appeal(now, notice);
}

void Events::appeal(Instant now, NodeId console, bool is_hurried) {
    const auto [name, version, body] = blank_appeal(now, is_hurried);
    if (const auto rival = host_.gossip.notices().find(name);
        rival != host_.gossip.notices().end() && rival->second.version >= version) {
        return;
    }
    const bool is_first = appealed_.insert_or_assign(console, now).second;
    if (const auto key = host_.trust.key_with(console, end_of_log)) {
        std::vector<SavedEvents::Item*> items;
        for (SavedEvents::Item& item : own_.items() | std::views::values) {
            items.push_back(&item);
        }
        // As in send_due(), the later ones get their turns.
        const bool takes_turns = !is_first && items.size() > events_under_way_max;
        if (takes_turns) {
            std::ranges::stable_sort(items | std::views::drop(1), {}, &SavedEvents::Item::tries);
        }
        std::vector<TargetReceipt> sealed;
        for (SavedEvents::Item* item : items | std::views::take(events_under_way_max)) {
            item->tries += takes_turns ? 1 : 0;
            sealed.push_back(seal_event(*key, item->at(now)));
        }
        hear_appeal(now, {name, version, write_appeal(sealed)});
    }
}

void Events::hear(Instant now, const TargetReceipt& sealed) {
    const NodeId unit{sealed.place};
    const std::optional<PairKey> key =
        host_.config.role == Role::console ? host_.trust.last_known_pair_key(unit) : std::nullopt;
    if (const std::optional<UnitEvent> event = key ? open_event(*key, sealed) : std::nullopt) {
        take(now, *event);
        plan(now);
    }
}

// A unit that repeats one after its bulletin has gone has missed that.
void Events::take(Instant now, const UnitEvent& event) {
    SavedEvents::Item& item = keep(now, event, host_.trust.order_count());
    if (!item.bulletin) {
        item.due = earliest({item.due, now});
        item.is_awaited = true;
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
    if (!oldest || is_halted_) {
        return std::nullopt;
    }
    return std::max(air_paid_until_ + lot_,
                    *oldest + gathering_time + std::clamp(others, 0, delaying_events_max) * wait_per_event_);
}

SavedEvents::Item& Events::keep(Instant now, const UnitEvent& event, AdminNumber orders) {
    if (const auto known = heard_.find(event); known != heard_.items().end()) {
        return known->second;
    }
    if (heard_.items().size() >= kept_events_max) {
        heard_.erase(heard_.items().begin());
    }
    return heard_.add(now, event, EventCursor{random_.next()}, orders);
}

// A console that has missed a revocation still takes that unit's events. Only one that is surely older
// counts.
bool Events::may_be_of_the_revoked(Instant now, const UnitEvent& event, AdminNumber orders) const {
    const std::optional<LogIndex> voided = host_.trust.voided_at(event.unit, orders);
    const std::optional<Duration> age = voided ? host_.age_max(now, *voided) : std::nullopt;
    return voided && (!age || event.age <= *age);
}

// An order can come as a notice before the entry that tells its age, so this waits for the log.
void Events::follow_orders(Instant now) {
    const AdminNumber count = host_.trust.order_count();
    const std::optional<Instant> evidence = host_.log_evidence();
    if (count > orders_) {
        orders_grew_ = orders_grew_.value_or(now);
        if (!heard_.items().empty() && evidence < orders_grew_ &&
            !host_.age_max(now, host_.trust.last_order_at())) {
            return;
        }
        for (auto next = heard_.items().begin(); next != heard_.items().end();) {
            const auto place = next++;
            SavedEvents::Item& item = place->second;
            const bool is_in_doubt = item.may_be_revoked && item.since > knows_orders_until_;
            if (is_in_doubt && may_be_of_the_revoked(now, item.at(now), item.orders)) {
                heard_.erase(place);
            } else if (const bool is_voided = host_.trust.voided_at(item.event.unit, item.orders).has_value();
                       std::exchange(item.orders, std::max(item.orders, count)) < count && is_voided) {
                // Other consoles may have been unable to tell that it is older.
                item.due = is_in_doubt ? now : item.due;
                heard_.save(place->first, item);
                plan(now);
            }
        }
    }
    orders_ = count;
    orders_grew_.reset();
    if (evidence > knows_orders_until_) {
        end_doubts(heard_, knows_orders_until_, evidence.value());
        knows_orders_until_ = evidence.value();
    }
}

// It goes by ages, since a console or unit that is behind has an index from before an incident that has
// begun.
void Events::follow_incident(Instant now) {
    const LogIndex incident = host_.incident_began_at();
    if (std::exchange(incident_, incident) == incident || heard_.items().empty()) {
        return;
    }
    const std::optional<Duration> age = host_.age_max(now, incident);
    for (auto& [number, item] : heard_.items()) {
        if (age && !item.is_past && item.at(now).age > *age) {
            item.is_past = true;
            heard_.save(number, item);
        }
    }
}

// The order works only while its consoles run and save. So it shows when one is back, and not just silent.
void Events::follow_pleaders(Instant now) {
    for (const NoticeKey& key : bulletins_ | std::views::keys) {
        if (const auto notice = host_.gossip.notices().find(key); pleaders_.contains(key.author) &&
                                                                  notice != host_.gossip.notices().end() &&
                                                                  notice->second.body.empty()) {
            pleaders_[key.author] = now;
        }
    }
    const auto is_back = [this](const auto& pleader) {
        return host_.log_evidence() > pleader.second &&
               std::ranges::count(host_.admitted(), pleader.first) > 0;
    };
    if (std::erase_if(pleaders_, is_back) == 0) {
        return;
    }
    save_pleaders();
    for (SavedEvents::Item& item : heard_.items() | std::views::values) {
        item.told = running_time(now);
        item.due = item.is_spread || item.bulletin ? item.due : now;
    }
}

void Events::save_pleaders() {
    BitWriter out;
    for (const NodeId console : pleaders_ | std::views::keys) {
        out.bits(static_cast<std::uint64_t>(console), node_bits);
    }
    host_.writes.put(pleaders_record, std::move(out).take());
}

void Events::hear(Instant now, const Notice& notice) {
    if (notice.key.author == no_node) {
        hear_appeal(now, notice);
    } else if (!notice.body.empty()) {
        hear_bulletin(now, notice);
    } else if (pass_on(now, notice)) {  // a plea
        if (const NodeId author = notice.key.author;
            host_.config.role == Role::console && author != host_.config.id &&
            host_.trust.console_key(author, end_of_log) && pleaders_.insert_or_assign(author, now).second) {
            save_pleaders();
        }
        plan(now);
    }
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
    std::vector<TargetReceipt> events = read_appeal(appeal.body);
    if (events.empty() || !pass_on(now, appeal)) {
        return;
    }
    for (const TargetReceipt& sealed : events) {
        hear(now, sealed);
    }
    // Four long events can outgrow a letter, and none of them may always be the one that is left out.
    while (write_appeal(events).size() > letter_bytes_max) {
        events.erase(events.begin() + static_cast<std::ptrdiff_t>(random_.below(events.size())));
    }
    host_.on_appeal(now, write_appeal(events));
    plan(now);
}

void Events::hear_bulletin(Instant now, const Notice& bulletin) {
    const std::vector<UnitEvent> events = events_in(bulletin.body);
    if (events.empty() || !pass_on(now, bulletin)) {
        return;
    }
    pay_for_bulletins(now);

    const bool is_console = host_.config.role == Role::console;
    const bool matters = is_console || std::ranges::count(events, host_.config.id, &UnitEvent::unit) > 0;
    const auto key = matters ? host_.trust.console_key(bulletin.key.author, end_of_log) : std::nullopt;
    if (key && is_bulletin_of(*key, bulletin.body)) {
        read(now, bulletin);
    } else if (is_console) {
        unread_.add(bulletin);
    }
    if (is_console && host_.writes.is_durable(std::exchange(bulletins_write_, host_.writes.newest()))) {
        plea_due_ = host_.writes.is_failing() ? now : now + saving_patience;
    }
    plan(now);
}

// Each is paid from its own time, since a node that boots hears the last two minutes' at once.
void Events::pay_for_bulletins(Instant now) {
    std::multimap<Stamp, Duration> costs;
    for (const auto& [key, at] : bulletins_) {
        const auto notice = host_.gossip.notices().find(key);
        if (key.author != no_node && notice != host_.gossip.notices().end()) {
            costs.emplace(at, std::ssize(notice->second.body) * air_time_per_byte);
        }
    }
    const Stamp mesh_time = host_.mesh_time(now);
    air_paid_until_ = Instant::min();
    for (const auto& [at, cost] : costs) {
        air_paid_until_ = std::max(air_paid_until_, now - (mesh_time - at) * stamp_tick - air_burst) + cost;
    }
    lot_ = air_paid_until_ > now ? random_.between({}, lot_max) : Duration{};
}

void Events::plead_if_due(Instant now) {
    if (host_.writes.is_durable(bulletins_write_)) {
        plea_due_.reset();
    } else if (is_due(now, plea_due_)) {
        plea_due_ = now + plea_gap;
        post(now, {});
    }
}

void Events::post(Instant now, Bytes body) {
    const NoticeKey key{Topic::event, host_.config.id, static_cast<std::uint64_t>(host_.mesh_time(now))};
    if (!bulletins_.contains(key)) {
        hear(now, Notice{key, 0, std::move(body)});
    }
}

// It leaves out the time for which the machine was suspended. While a bulletin stands, no timer is further
// off.
Duration Events::running_time(Instant now) {
    return running_time_ += std::min(now - std::exchange(awake_at_, now), retiring_gap + look_gap);
}

void Events::read(Instant now, const Notice& proven) {
    const AdminNumber orders = orders_in(proven.body);
    for (const UnitEvent& event : events_in(proven.body)) {
        if (const auto own = own_.find(event); own != own_.items().end()) {
            own_.erase(own);
            appeal_due_.reset();
            std::erase_if(appealed_, [this](const auto&) { return own_.items().empty(); });
        }
        if (host_.config.role == Role::console &&
            (heard_.find(event) != heard_.items().end() || !may_be_of_the_revoked(now, event, orders))) {
            SavedEvents::Item& item = keep(now, event, std::max(orders, host_.trust.order_count()));
            item.due.reset();
            item.is_awaited = false;
            item.told = item.bulletin ? item.told : running_time(now);
            item.bulletin = proven.key;
        }
    }
}

// Its unit forgets an event that a bulletin names, so this console has saved it by then.
void Events::post_bulletin(Instant now) {
    const std::size_t rest_bytes_max = signature_bytes + 2 + (host_.trust.order_count() > 0 ? 4 : 0);
    std::vector<UnitEvent> events;
    BitWriter list;
    std::vector<const SavedEvents::Item*> due;
    for (const SavedEvents::Item& item : heard_.items() | std::views::values) {
        if (is_due(now, item.due) && host_.writes.is_durable(item.write)) {
            due.push_back(&item);
        }
    }
    std::ranges::stable_partition(due, &SavedEvents::Item::is_awaited);
    for (const SavedEvents::Item* item : due) {
        if (item->orders != due.front()->orders) {
            continue;
        }
        write_listed_event(list, item->at(now), events.empty() ? nullptr : &events.back());
        if (list.bytes().size() + rest_bytes_max > bulletin_bytes_max) {
            break;
        }
        events.push_back(item->at(now));
    }
    if (!events.empty() && host_.trust.standing_at(end_of_log) == Standing::holder) {
        post(now, sign_bulletin(host_.config.credentials.signing.value(), events, due.front()->orders));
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
        if (item.is_spread) {
            continue;
        }
        if (running_time(now) < item.told + spreading_time) {
            item.due = now;
        } else if (pleaders_.empty()) {
            item.is_spread = true;
            heard_.save(number, item);
        }
    }
}

void Events::set_halted(Instant now, bool is_halted) {
    if (std::exchange(is_halted_, is_halted) != is_halted) {
        plan(now);
    }
}

void Events::on_timer(Instant now) {
    follow_orders(now);
    follow_incident(now);
    if (!is_due(now, deadline_) && own_.items().empty()) {
        return;
    }
    for (const Notice& proven : unread_.take_proven(host_.trust)) {
        read(now, proven);
    }
    retire_bulletins(now);
    follow_pleaders(now);
    send_due(now);
    appeal_if_due(now);
    plead_if_due(now);
    if (is_due(now, bulletin_turn())) {
        post_bulletin(now);
    }
    plan(now);
}

// All nodes retire a bulletin in the same slot, or their digests would differ.
void Events::plan(Instant now) {
    std::ignore = running_time(now);
    deadline_ = unread_.empty() && pleaders_.empty() ? std::nullopt
                                                     : earliest({if_after(now, deadline_), now + look_gap});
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
    if (!appeal_due_ && !own_.items().empty() && needs_another(own_.items().begin()->second)) {
        appeal_due_ = now + random_.between(appeal_gap_min, appeal_gap_max);
    }
    deadline_ = earliest({deadline_, appeal_due_, plea_due_});
    if (const std::optional<Instant> turn = bulletin_turn()) {
        deadline_ = earliest({deadline_, std::max(*turn, now + disk_gap)});
    }
}

bool Events::is_waiting(EventId id) const {
    return std::ranges::any_of(own_.items(), [id](const auto& item) { return item.second.event.id == id; });
}

std::vector<HeardEvent> Events::heard(Instant now, std::optional<EventCursor> after) {
    follow_orders(now);
    follow_incident(now);  // a reader may have seen it in the status already
    std::vector<HeardEvent> events;
    for (auto item = heard_.items().rbegin(); item != heard_.items().rend() && item->second.cursor != after;
         ++item) {
        events.push_back({item->second.at(now), item->second.cursor,
                          host_.writes.is_durable(item->second.write), item->second.is_past});
    }
    std::ranges::reverse(events);
    return events;
}

}  // namespace emberline
