// What the authority signs. All but one travel as the payload of an ordinary command, which any console may
// send.
#pragma once

#include <variant>

#include "core/base/history.h"
#include "core/entry/entry.h"
#include "core/port/credentials.h"
#include "core/port/directory.h"
#include "core/port/mesh_keys.h"
#include "core/replica/go_on_record.h"

namespace emberline {

using AdminName = std::array<std::uint8_t, 16>;  // a hash of a signed order; all zeros before the first

// As many as fit a command's payload.
inline constexpr std::size_t order_voided_max = 200;
inline constexpr std::size_t order_consoles_max = 12;
inline constexpr std::size_t page_wraps_max = 35;
inline constexpr std::size_t key_pages_max = 65535 / page_wraps_max + 1;

// A unit's whole new label.
struct Amendment {
    UnitLabel label;
    bool loses_name = false;  // a relay cannot tell, since it lacks the founding roster
    // The id's zones in the founding roster. Nothing if bundles disagree, or before disk format 5.
    std::optional<std::vector<NameCode>> founding_zones;
    bool operator==(const Amendment&) const = default;
};

// A change to the roster. It counts only if it follows the last one that did.
struct UnitRecord {
    AdminNumber number = 0;
    AdminName previous{};
    std::vector<NodeId> voided;                // the bundles that these have had so far count no more
    std::map<NodeId, PublicKey> consoles;      // and then these count
    std::optional<AdminSalt> salt;             // none in an order from before disk format 3
    std::map<NodeId, UnitGeneration> retired;  // that generation counts no more, nor any before it
    std::vector<Amendment> amended;
    bool continues = false;  // its amendments take effect with the next record's
    bool restates = false;   // the founding roster, on which bundles may disagree, counts no more
    bool operator==(const UnitRecord&) const = default;
};

// Gives an id to a new unit. It is in no chain, so it can wait in a spare's bundle for as long as it likes.
// It counts only if the id has had no such generation yet, nor a later one.
struct Enrolment {
    NodeId id{};
    Role role = Role::relay;
    Incarnation incarnation;
    PublicKey key{};
    // Only for an id that the founding roster lacks. It counts unless a record has labelled the id already.
    std::optional<UnitLabel> label;
    AdminNumber own_since = 0;  // the last record that had voided the id
    bool operator==(const Enrolment&) const = default;
};

// Part of the key that an order brings, wrapped for each node that remains.
struct KeyPage {
    KeyNumber number = 0;
    AdminName order{};
    std::size_t page = 0;  // from 0
    std::size_t pages = 1;
    std::map<NodeId, KeyWrap> wraps;
    std::map<NodeId, unsigned> group_bits;  // that node's wrap is for the group of so many bits around it
    bool operator==(const KeyPage&) const = default;
};

// Ends all that commands have ordered so far. It counts only as the very next entry, so it never ends a
// command that its signer has not seen, and cannot be used twice.
struct NewIncident {
    LogIndex after = 0;
    bool operator==(const NewIncident&) const = default;
};

using AdminRecord = std::variant<UnitRecord, KeyPage, GoOnRecord, Enrolment, NewIncident, History>;

// Whether a payload starts as orders do. If so, it is for no application, whoever signed it.
[[nodiscard]] bool has_admin_mark(ByteView payload);
// Whether the mark is anywhere near the start of a command's body. Far cheaper than opening that.
[[nodiscard]] bool may_hold_admin_record(ByteView body);
[[nodiscard]] AdminName name_of_admin_record(ByteView signed_order);

[[nodiscard]] bool fits_a_command(const AdminRecord& record);
[[nodiscard]] Bytes sign_admin_record(const SigningKey& authority, const AdminRecord& order);
// Nothing if it is malformed. This does not check the signature, which costs far more.
[[nodiscard]] std::optional<AdminRecord> read_order(ByteView signed_order);
[[nodiscard]] bool is_order_of(const PublicKey& authority, ByteView signed_order);
[[nodiscard]] GoOnReader go_on_reader(const PublicKey& authority);
[[nodiscard]] HistoryReader history_reader(const PublicKey& authority);
// Whether the entry with this index and payload begins a new incident. Nothing else bears on that.
[[nodiscard]] bool begins_incident(const PublicKey& authority, LogIndex index, ByteView payload);

// Before disk format 6 a console listed the retry keys that it had cancelled. That is for no application
// either.
[[nodiscard]] Bytes mark_key_list(ByteView list);
// Empty if the payload is none.
[[nodiscard]] ByteView key_list_in(ByteView payload);
// Likewise for a console's LateSignature.
[[nodiscard]] Bytes mark_late_signature(ByteView fields);
[[nodiscard]] ByteView late_signature_in(ByteView payload);

// In a mesh that got its authority later, every command after the first introduction needs its proof. It has
// a record's mark, so it is for no application, and needs no signature, since it only makes nodes stricter.
[[nodiscard]] Bytes introduction();

template <typename Kind>
[[nodiscard]] std::optional<Kind> read_order_as(ByteView signed_order) {
    std::optional<AdminRecord> order = read_order(signed_order);
    Kind* const of_kind = order ? std::get_if<Kind>(&*order) : nullptr;
    return of_kind != nullptr ? std::optional{std::move(*of_kind)} : std::nullopt;
}

}  // namespace emberline
