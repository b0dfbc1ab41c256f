#include "core/entry/admin_record.h"

#include "core/base/require.h"
#include "core/base/two_way.h"
#include "core/entry/label_codec.h"
#include "core/port/crypto.h"
#include "core/replica/log/stored_entry.h"

namespace emberline {

namespace {

using namespace two_way;

// Not text in any encoding, and too long to come about by chance.
constexpr std::array<std::uint8_t, 8> order_mark{0xff, 0x00, 'o', 'r', 'd', 'e', 'r', 0xe7};

constexpr std::uint64_t unsalted_kind = 0;
constexpr std::uint64_t page_kind = 1;
constexpr std::uint64_t go_on_kind = 2;
constexpr std::uint64_t salted_kind = 3;
constexpr std::uint64_t introduction_kind = 4;
constexpr std::uint64_t key_list_kind = 5;
constexpr std::uint64_t roster_kind = 6;
constexpr std::uint64_t enrolment_kind = 7;
constexpr std::uint64_t grouped_page_kind = 8;
constexpr std::uint64_t late_signature_kind = 9;
constexpr std::uint64_t founding_zones_kind = 10;
constexpr std::uint64_t incident_kind = 11;
constexpr std::uint64_t history_kind = 12;
constexpr unsigned code_bits = std::numeric_limits<NameCode>::digits;
constexpr std::size_t founding_zones_max = 2 * zones_per_unit_max;  // each may have a former spelling
constexpr unsigned salt_bits = std::numeric_limits<AdminSalt>::digits;
constexpr Range from_one{.least = 1};

void code_node(auto& io, auto& node) {
    check(io, bits(io, node, node_bits) != no_node);
}

void code_keys(auto& io, auto& keys, std::size_t count_max) {
    list(io, keys, {count_max}, [&](auto& one) {
        code_node(io, one.first);
        raw(io, one.second);
    });
}

void code_amendment(auto& io, std::uint64_t kind, auto& amendment) {
    code_node(io, amendment.label.id);
    flag(io, amendment.loses_name);
    code_label(io, amendment.label);
    auto& zones = amendment.founding_zones;
    if (const std::size_t stated = kind == founding_zones_kind
                                       ? number(io, zones ? zones->size() + 1 : 0, {founding_zones_max + 1})
                                       : 0;
        stated > 0) {
        items(io, value(io, zones), stated - 1, [&](auto& zone) { bits(io, zone, code_bits); });
    }
}

void code_unit_order(auto& io, std::uint64_t kind, auto& order) {
    number(io, order.number, from_one);
    raw(io, order.previous);
    list(io, order.voided, {order_voided_max}, [&](auto& node) { code_node(io, node); });
    code_keys(io, order.consoles, order_consoles_max);
    if (kind != unsalted_kind) {
        bits(io, value(io, order.salt), salt_bits);
    }
    if (kind == roster_kind || kind == founding_zones_kind) {
        flag(io, order.continues);
        flag(io, order.restates);
        list(io, order.retired, {order_voided_max}, [&](auto& one) {
            code_node(io, one.first);
            number(io, one.second);
        });
        list(io, order.amended, {command_bytes_max / sizeof(NodeId)},
             [&](auto& amendment) { code_amendment(io, kind, amendment); });
    }
}

void code_enrolment(auto& io, auto& enrolment) {
    code_node(io, enrolment.id);
    set(io, enrolment.role, flag(io, enrolment.role == Role::console) ? Role::console : Role::relay);
    number(io, enrolment.incarnation.generation);
    bits(io, enrolment.incarnation.salt, salt_bits);
    maybe(io, enrolment.label, [&](auto& label) {
        set(io, label.id, enrolment.id);
        code_label(io, label);
    });
    number(io, enrolment.own_since);
    raw(io, enrolment.key);
}

void code_key_page(auto& io, std::uint64_t kind, auto& page) {
    number(io, page.number, from_one);
    raw(io, page.order);
    number(io, page.pages, {.most = key_pages_max, .least = 1});
    number(io, page.page, {page.pages - 1});
    code_keys(io, page.wraps, page_wraps_max);
    if (kind == grouped_page_kind) {
        auto widths = page.group_bits;
        for (const auto& [node, wrap] : page.wraps) {
            number(io, widths[node], {IdGroup::bits_max});
        }
        std::erase_if(widths, [](const auto& width) { return width.second == 0; });
        set(io, page.group_bits, widths);
    }
}

void code_go_on(auto& io, auto& order) {
    number(io, order.view);
    number(io, order.view_name);
    number(io, order.serial, {history_serial_max});
    list(io, order.gone, {founders_max}, [&](auto& node) { code_node(io, node); });
}

std::uint64_t kind_of(const UnitRecord& order) {
    if (order.retired.empty() && order.amended.empty() && !order.continues && !order.restates) {
        return order.salt ? salted_kind : unsalted_kind;
    }
    require(order.salt.has_value(), "a change to the roster has a salt");
    const auto states_founding_zones = [](const Amendment& one) { return one.founding_zones.has_value(); };
    return std::ranges::any_of(order.amended, states_founding_zones) ? founding_zones_kind : roster_kind;
}

BitWriter unsigned_part(const AdminRecord& record) {
    BitWriter out;
    out.raw(order_mark);
    if (const auto* const order = std::get_if<UnitRecord>(&record)) {
        code_unit_order(out, number(out, kind_of(*order)), *order);
    } else if (const auto* const page = std::get_if<KeyPage>(&record)) {
        code_key_page(out, number(out, page->group_bits.empty() ? page_kind : grouped_page_kind), *page);
    } else if (const auto* const enrolment = std::get_if<Enrolment>(&record)) {
        out.number(enrolment_kind);
        code_enrolment(out, *enrolment);
    } else if (const auto* const go_on = std::get_if<GoOnRecord>(&record)) {
        out.number(go_on_kind);
        code_go_on(out, *go_on);
    } else if (const auto* const incident = std::get_if<NewIncident>(&record)) {
        out.number(incident_kind);
        out.number(incident->after);
    } else {
        out.number(history_kind);
        write_history(out, std::get<History>(record));
    }
    return out;
}

History read_signed_history(BitReader& in, ByteView signed_record) {
    History history = read_history(in);
    history.name = name_of_history(signed_record);
    history.signed_record.assign(signed_record.begin(), signed_record.end());
    return history;
}

Bytes marked(std::uint64_t kind, ByteView fields) {
    BitWriter out;
    out.raw(order_mark);
    out.number(kind);
    out.raw(fields);
    return std::move(out).take();
}

ByteView marked_in(std::uint64_t kind, ByteView payload) {
    BitReader in{has_admin_mark(payload) ? payload.subspan(order_mark.size()) : ByteView{}};
    return in.number() == kind && in.ok() ? in.rest() : ByteView{};
}

}  // namespace

bool has_admin_mark(ByteView payload) {
    return payload.size() >= order_mark.size() &&
           std::ranges::equal(payload.first(order_mark.size()), order_mark);
}

bool may_hold_admin_record(ByteView body) {
    constexpr std::size_t fields_bytes_max = unmarked_bytes_max - command_bytes_max;
    return !std::ranges::search(body.first(std::min(body.size(), fields_bytes_max + order_mark.size())),
                                order_mark)
                .empty();
}

AdminName name_of_admin_record(ByteView signed_order) {
    AdminName name{};
    std::copy_n(hmac_sha256(order_mark, signed_order).begin(), name.size(), name.begin());
    return name;
}

bool fits_a_command(const AdminRecord& record) {
    return unsigned_part(record).bytes().size() + signature_bytes <= command_bytes_max;
}

Bytes sign_admin_record(const SigningKey& authority, const AdminRecord& order) {
    BitWriter out = unsigned_part(order);
    out.raw(sign(authority, out.bytes()));
    require(out.bytes().size() <= command_bytes_max, "an order fits a command");
    return std::move(out).take();
}

std::optional<AdminRecord> read_order(ByteView signed_order) {
    if (!has_admin_mark(signed_order) || signed_order.size() > command_bytes_max) {
        return std::nullopt;
    }
    BitReader in{signed_order.subspan(order_mark.size())};
    AdminRecord order;
    switch (const std::uint64_t kind = in.number()) {
        case unsalted_kind:
        case salted_kind:
        case roster_kind:
        case founding_zones_kind:
            code_unit_order(in, kind, order.emplace<UnitRecord>());
            break;
        case page_kind:
        case grouped_page_kind:
            code_key_page(in, kind, order.emplace<KeyPage>());
            break;
        case go_on_kind:
            code_go_on(in, order.emplace<GoOnRecord>());
            break;
        case enrolment_kind:
            code_enrolment(in, order.emplace<Enrolment>());
            break;
        case incident_kind:
            order = NewIncident{in.number_up_to(log_index_max)};
            break;
        case history_kind:
            order = read_signed_history(in, signed_order);
            break;
        default:
            return std::nullopt;
    }
    in.raw(signature_bytes);
    return in.ok() && in.bits_left() == 0 ? std::optional{std::move(order)} : std::nullopt;
}

// One of disk format 3 lists consoles here, and speaks only for the sender.
Bytes introduction() {
    BitWriter out;
    out.raw(order_mark);
    out.number(introduction_kind);
    out.number(0);
    return std::move(out).take();
}

Bytes mark_key_list(ByteView list) {
    return marked(key_list_kind, list);
}

ByteView key_list_in(ByteView payload) {
    return marked_in(key_list_kind, payload);
}

Bytes mark_late_signature(ByteView fields) {
    return marked(late_signature_kind, fields);
}

ByteView late_signature_in(ByteView payload) {
    return marked_in(late_signature_kind, payload);
}

GoOnReader go_on_reader(const PublicKey& authority) {
    return [authority](ByteView signed_order) {
        const std::optional<GoOnRecord> record = read_order_as<GoOnRecord>(signed_order);
        return record && is_order_of(authority, signed_order) ? record : std::nullopt;
    };
}

HistoryReader history_reader(const PublicKey& authority) {
    return [authority](ByteView signed_record) {
        std::optional<History> history = read_order_as<History>(signed_record);
        return history && is_order_of(authority, signed_record) ? std::move(history) : std::nullopt;
    };
}

bool begins_incident(const PublicKey& authority, LogIndex index, ByteView payload) {
    const std::optional<NewIncident> incident = read_order_as<NewIncident>(payload);
    return incident && incident->after + 1 == index && is_order_of(authority, payload);
}

bool is_order_of(const PublicKey& authority, ByteView signed_order) {
    return signed_order.size() > signature_bytes &&
           is_signed_by(authority, signed_order.first(signed_order.size() - signature_bytes),
                        signed_order.last(signature_bytes));
}

}  // namespace emberline
