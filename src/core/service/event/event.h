// What a unit tells the consoles outside the order. docs/maintainers/receipts.md has the design.
#pragma once

#include "core/entry/target_receipt.h"
#include "core/port/credentials.h"
#include "core/port/disk.h"
#include "core/port/mesh_keys.h"

namespace emberline {

struct UnitEvent {
    NodeId unit{};
    EventId id{};
    std::string text;  // a short text, not empty
    Duration age{};    // at least so long has passed since it was raised, on the node's clock
    // The next index of its unit's own log then, which tells the name that the unit knew. A cut leaves no
    // truer order between an event and a change of names. An earlier release may have given none.
    std::optional<LogIndex> raised_before;

    [[nodiscard]] bool is(const UnitEvent& other) const { return unit == other.unit && id == other.id; }
};

// Names an event's place in one console's list. It is drawn anew if that console loses the event and hears it
// again, so a reader never skips those that came between.
enum class EventCursor : std::uint64_t {};
struct HeardEvent : UnitEvent {
    EventCursor cursor{};
    bool is_saved = false;  // at this console
    bool is_past = false;   // it was listed here before the present incident began
};

// An event at one node, which goes on counting its age.
struct HeldEvent {
    UnitEvent event;
    Instant since;

    [[nodiscard]] UnitEvent at(Instant now) const {
        return {event.unit, event.id, event.text, event.age + (now - since), event.raised_before};
    }
};

inline constexpr std::size_t waiting_events_max = 64;  // at the unit that raised them
inline constexpr std::size_t kept_events_max = 2048;   // at a console

struct RaisedEvent {
    EventId id{};
    WriteId write = 0;  // it outlives a restart once this is durable
};

// As `raised_before` is written, where 0 stands for none.
[[nodiscard]] std::optional<LogIndex> index_if_any(LogIndex index);

// Throws InputError, which says why.
void require_event_text(std::string_view text);

void write_event(BitWriter& out, const UnitEvent& event);
// As in a bulletin, with its `raised_before`.
void write_listed_event(BitWriter& out, const UnitEvent& event, const UnitEvent* previous);
[[nodiscard]] UnitEvent read_event(BitReader& in);

// An event goes to its first console as a receipt does.
[[nodiscard]] TargetReceipt seal_event(const PairKey& key, const UnitEvent& event);
// Nothing unless that key's unit has sealed it.
[[nodiscard]] std::optional<UnitEvent> open_event(const PairKey& key, const TargetReceipt& sealed);

// A unit's sealed events, as the body of a notice. It floods them if unicast does not get them through.
inline constexpr std::size_t events_under_way_max = 4;
[[nodiscard]] Bytes write_appeal(std::span<const TargetReceipt> sealed);
// Empty if it is malformed.
[[nodiscard]] std::vector<TargetReceipt> read_appeal(ByteView appeal);

// A console's signed list of events, as the body of a notice. It has weighed them against so many of the
// authority's orders.
[[nodiscard]] Bytes sign_bulletin(const SigningKey& key, std::span<const UnitEvent> events,
                                  AdminNumber orders = 0);
// Empty if it is malformed. It checks no signature.
[[nodiscard]] std::vector<UnitEvent> events_in(ByteView bulletin);
[[nodiscard]] AdminNumber orders_in(ByteView bulletin);
[[nodiscard]] bool is_bulletin_of(const PublicKey& console, ByteView bulletin);

}  // namespace emberline
