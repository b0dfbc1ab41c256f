#include "core/service/event/event.h"

#include <utility>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/port/crypto.h"
#include "core/replica/log/stored_entry.h"
#include "core/service/receipt/receipt_mac.h"

namespace emberline {

namespace {

constexpr Duration age_step = state_delay_step * stamp_tick;
constexpr std::uint32_t age_steps_max = std::numeric_limits<std::uint32_t>::max();
constexpr unsigned age_order = 3;
constexpr std::string_view bulletin_purpose = "emberline bulletin";

std::uint32_t steps_of(Duration age) {
    return static_cast<std::uint32_t>(std::clamp<std::int64_t>(age / age_step, 0, age_steps_max));
}

Bytes signed_text(ByteView list) {
    Bytes text(bulletin_purpose.begin(), bulletin_purpose.end());
    std::ranges::copy(list, std::back_inserter(text));
    return text;
}

}  // namespace

std::optional<LogIndex> index_if_any(LogIndex index) {
    return index > 0 ? std::optional{std::min(index, log_index_max)} : std::nullopt;
}

void require_event_text(std::string_view text) {
    if (const auto fault = text.empty() ? "is empty" : short_text_fault(text)) {
        throw InputError("the event's text " + *fault);
    }
}

void write_event(BitWriter& out, const UnitEvent& event) {
    out.bits(static_cast<std::uint64_t>(event.unit), node_bits);
    out.bits(static_cast<std::uint64_t>(event.id), event_id_bits);
    out.number(steps_of(event.age), age_order);
    write_short_text(out, event.text);
}

void write_listed_event(BitWriter& out, const UnitEvent& event, const UnitEvent* previous) {
    write_event(out, event);
    const bool differs = previous == nullptr || previous->raised_before != event.raised_before;
    out.flag(differs);
    if (differs) {
        out.number(event.raised_before.value_or(0));
    }
}

UnitEvent read_event(BitReader& in) {
    UnitEvent event{static_cast<NodeId>(in.bits(node_bits)), EventId{in.bits(event_id_bits)}};
    event.age = static_cast<std::int64_t>(in.number_up_to(age_steps_max, age_order)) * age_step;
    event.text = read_short_text(in);
    if (event.unit == no_node || event.text.empty()) {
        in.fail();
    }
    return event;
}

TargetReceipt seal_event(const PairKey& key, const UnitEvent& event) {
    TargetReceipt sealed{.index = event.raised_before.value_or(0),
                         .place = static_cast<std::uint16_t>(event.unit),
                         .word = TargetReceipt::Word::event,
                         .state = {.rest = event.text, .delay = steps_of(event.age)},
                         .event = event.id};
    sealed.mac = mac_of(key, LogHash{}, sealed);
    return sealed;
}

std::optional<UnitEvent> open_event(const PairKey& key, const TargetReceipt& sealed) {
    if (sealed.word != TargetReceipt::Word::event || sealed.state.rest.empty() ||
        sealed.mac != mac_of(key, LogHash{}, sealed)) {
        return std::nullopt;
    }
    return UnitEvent{NodeId{sealed.place}, sealed.event, sealed.state.rest, sealed.state.delay * age_step,
                     index_if_any(sealed.index)};
}

Bytes write_appeal(std::span<const TargetReceipt> sealed) {
    BitWriter out;
    out.number(sealed.size());
    for (const TargetReceipt& event : sealed) {
        out.number(event.index);
        code_statement(out, event);
        out.bits(static_cast<std::uint64_t>(event.mac), receipt_mac_bits);
    }
    return std::move(out).take();
}

std::vector<TargetReceipt> read_appeal(ByteView appeal) {
    BitReader in{appeal};
    std::vector<TargetReceipt> sealed(in.number_up_to(events_under_way_max));
    for (TargetReceipt& event : sealed) {
        event.index = in.number();
        code_statement(in, event);
        event.mac = static_cast<ReceiptMac>(in.bits(receipt_mac_bits));
    }
    return in.ok() && in.bits_left() < 8 ? sealed : std::vector<TargetReceipt>{};
}

Bytes sign_bulletin(const SigningKey& key, std::span<const UnitEvent> events, AdminNumber orders) {
    BitWriter out;
    out.number(0);
    out.number(events.size());
    const UnitEvent* previous = nullptr;
    for (const UnitEvent& event : events) {
        write_listed_event(out, event, std::exchange(previous, &event));
    }
    if (orders > 0) {
        BitWriter count;
        count.number(orders);
        out.raw(count.bytes());
    }
    out.raw(sign(key, signed_text(out.bytes())));
    return std::move(out).take();
}

namespace {

std::pair<std::vector<UnitEvent>, AdminNumber> read_bulletin(ByteView bulletin) {
    BitReader in{bulletin};
    // One that was saved unread in disk format 4 begins with its count, and has no indexes.
    const std::size_t former_count = in.number_up_to(bulletin.size());
    std::vector<UnitEvent> events(former_count > 0 ? former_count : in.number_up_to(bulletin.size()));
    LogIndex index = 0;
    for (UnitEvent& event : events) {
        event = read_event(in);
        index = former_count == 0 && in.flag() ? in.number_up_to(log_index_max) : index;
        event.raised_before = index_if_any(index);
    }
    const ByteView rest = in.rest();
    if (!in.ok() || rest.size() < signature_bytes) {
        return {};
    }
    BitReader count{rest.first(rest.size() - signature_bytes)};
    const auto orders =
        static_cast<AdminNumber>(count.bits_left() > 0 ? count.number_up_to(~AdminNumber{0}) : 0);
    return {count.ok() && count.bits_left() < 8 ? events : std::vector<UnitEvent>{}, orders};
}

}  // namespace

std::vector<UnitEvent> events_in(ByteView bulletin) {
    return read_bulletin(bulletin).first;
}

AdminNumber orders_in(ByteView bulletin) {
    return read_bulletin(bulletin).second;
}

bool is_bulletin_of(const PublicKey& console, ByteView bulletin) {
    return bulletin.size() > signature_bytes &&
           is_signed_by(console, signed_text(bulletin.first(bulletin.size() - signature_bytes)),
                        bulletin.last(signature_bytes));
}

}  // namespace emberline
