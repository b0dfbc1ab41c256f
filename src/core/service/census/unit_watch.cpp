#include "core/service/census/unit_watch.h"

namespace emberline {

namespace {
// An order that runs has a pulse within this time.
constexpr Stamp idle_max = std::chrono::seconds{90} / stamp_tick;
// What the longest state and reason take, with no topics.
constexpr std::size_t report_bytes_max = 100;
constexpr const char* positions_key = "positions";

// Earlier commands' reasons give way first, and then the last topics.
void fit_to_hello(UnitReport& report) {
    std::vector<TopicReport>& topics = report.state.topics;
    const auto has_own_reason = [&](const TopicReport& one) {
        return !one.reason.empty() && one.index != report.index;
    };
    while (!topics.empty() && encode_rider({.answers = {{NodeId{1}, report}}}).size() > report_bytes_max) {
        if (const auto topic = std::find_if(topics.rbegin(), topics.rend(), has_own_reason);
            topic != topics.rend()) {
            topic->reason.clear();
        } else {
            topics.pop_back();
        }
    }
}

}  // namespace

UnitWatch::UnitWatch(Host host, const Records& records, Random random)
    : host_(std::move(host)),
      positions_(records.contains(positions_key) ? records.at(positions_key) : Bytes{}),
      disputes_(host_.generation_of, host_.gossip, records,
                host_.config.role == Role::console ? &host_.writes : nullptr),
      introduction_(host_.config.id, host_.config.role, disputes_, host_.gossip, records, host_.writes,
                    random.split()),
      census_(
          {host_.config, host_.gossip, [this] { return own_report(); }, host_.radio, host_.necks,
           [this](NodeId id, UnitIdentity identity) { return check_identity(id, identity); },
           [this](UnitIdentity identity) { introduction_.on_told(identity); }, host_.units, host_.own_links},
          random.split()) {}

WriteId UnitWatch::save_positions(Bytes positions) {
    if (positions != positions_) {
        positions_ = positions;
        positions_write_ = host_.writes.put(positions_key, std::move(positions));
    }
    return positions_write_;
}

void UnitWatch::look(Instant now, Stamp mesh_time, bool is_caught_up, const OrderFeed& order) {
    census_.look(now, mesh_time);
    const auto& committed = order.watermarks().commit_point;
    const bool is_in_touch = is_caught_up && !order.membership().source_indexes.empty() &&
                             mesh_time < committed.through + idle_max;
    if (introduction_.look(now, mesh_time,
                           {own_identity(), is_in_touch && !has_saved_nothing(),
                            census_.is_under_way(now, mesh_time), committed.messages, order.stretch()})) {
        census_.fetch_identities(now, mesh_time);
    }
}

bool UnitWatch::hear_notice(Stamp mesh_time, const Notice& notice) {
    if (notice.key.topic == Topic::census) {
        census_.hear_notice(mesh_time, notice);
    } else if (Disputes::is_its(notice.key)) {
        disputes_.hear(notice);
    } else if (Introduction::is_its(notice.key)) {
        introduction_.hear(mesh_time, notice);
    } else {
        return false;
    }
    return true;
}

void UnitWatch::hear_receipt(Stamp mesh_time, NodeId target, const ReceiptSheet& sheet) {
    if (const std::optional<std::uint32_t> generation = host_.generation_of(target)) {
        disputes_.note(target, {*generation, sheet.installation});
    }
    if (sheet.state) {
        census_.hear_state(mesh_time, target, *sheet.state);
    }
}

std::vector<NodeId> UnitWatch::distrusted() const {
    std::vector<NodeId> ids;
    std::ranges::set_union(disputed(), host_.twins(), std::back_inserter(ids));
    return ids;
}

bool UnitWatch::has_saved_nothing() const {
    return host_.writes.is_failing() && !host_.writes.is_durable(1);
}

std::optional<UnitIdentity> UnitWatch::own_identity() const {
    const std::optional<std::uint32_t> generation = host_.generation_of(host_.config.id);
    return generation && host_.is_holder()
               ? std::optional{UnitIdentity{
                     *generation, has_saved_nothing() ? untold_installation : host_.config.installation}}
               : std::nullopt;
}

std::optional<UnitReport> UnitWatch::own_report() const {
    const std::optional<UnitIdentity> identity = own_identity();
    if (!identity) {
        return std::nullopt;
    }
    const ReceiptSheet& known = host_.receipts.known();
    const auto tell_outcome = [&](auto& report) {
        if (report.index > 0) {
            report.mark = host_.receipts.mark_at(report.index);
            report.receipt = std::max(receipt_for(known, report.index), ReceiptState::delivered);
            report.reason = reason_for(known, report.index);
        }
    };
    UnitReport report{.state = state_, .index = known.through, .identity = identity};
    tell_outcome(report);
    std::ranges::for_each(report.state.topics, tell_outcome);
    fit_to_hello(report);
    return report;
}

// This node's roster may lag, so a higher generation passes.
bool UnitWatch::check_identity(NodeId id, UnitIdentity identity) {
    const std::optional<std::uint32_t> generation = host_.generation_of(id);
    if (!generation || identity.generation < *generation) {
        return false;
    }
    disputes_.note(id, identity);
    return true;
}

}  // namespace emberline
