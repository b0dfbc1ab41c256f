#include "core/service/admin/admin_record.h"

#include "core/base/bits.h"
#include "core/base/require.h"
#include "core/service/admin/label_codec.h"
#include "core/service/proof/crypto.h"

namespace emberline {

namespace {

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
constexpr unsigned code_bits = std::numeric_limits<NameCode>::digits;
constexpr std::size_t founding_zones_max = 2 * zones_per_unit_max;  // each may have a former spelling
constexpr unsigned salt_bits = std::numeric_limits<AdminSalt>::digits;

template <std::size_t size>
void read_bytes(BitReader& in, std::array<std::uint8_t, size>& bytes) {
    std::ranges::copy(in.raw(size), bytes.begin());
}

void write_node(BitWriter& out, NodeId node) {
    out.bits(static_cast<std::uint64_t>(node), node_bits);
}

NodeId read_node(BitReader& in) {
    const auto node = static_cast<NodeId>(in.bits(node_bits));
    return node != no_node ? node : static_cast<NodeId>(in.fail());
}

void write_nodes(BitWriter& out, const std::vector<NodeId>& nodes) {
    out.number(nodes.size());
    for (const NodeId node : nodes) {
        write_node(out, node);
    }
}

std::vector<NodeId> read_nodes(BitReader& in, std::size_t count_max) {
    std::vector<NodeId> nodes(in.number_up_to(count_max));
    std::ranges::generate(nodes, [&] { return read_node(in); });
    return nodes;
}

template <typename Key>
void write_keys(BitWriter& out, const std::map<NodeId, Key>& keys) {
    out.number(keys.size());
    for (const auto& [node, key] : keys) {
        write_node(out, node);
        out.raw(key);
    }
}

template <typename Key>
void read_keys(BitReader& in, std::map<NodeId, Key>& keys, std::size_t count_max) {
    for (std::uint64_t left = in.number_up_to(count_max); left > 0; --left) {
        read_bytes(in, keys[read_node(in)]);
    }
}

AdminNumber read_number(BitReader& in) {
    return static_cast<AdminNumber>(in.number_up_to(~AdminNumber{0} - 1) + 1);
}

UnitGeneration read_generation(BitReader& in) {
    return static_cast<UnitGeneration>(in.number_up_to(~UnitGeneration{0}));
}

bool states_founding_zones(const UnitRecord& record) {
    return std::ranges::any_of(record.amended,
                               [](const Amendment& one) { return one.founding_zones.has_value(); });
}

void write_founding_zones(BitWriter& out, const std::optional<std::vector<NameCode>>& zones) {
    out.number(zones ? zones->size() + 1 : 0);
    for (const NameCode zone : zones.value_or(std::vector<NameCode>{})) {
        out.bits(zone, code_bits);
    }
}

std::optional<std::vector<NameCode>> read_founding_zones(BitReader& in) {
    const std::uint64_t count = in.number_up_to(founding_zones_max + 1);
    if (count == 0) {
        return std::nullopt;
    }
    std::vector<NameCode> zones(count - 1);
    std::ranges::generate(zones, [&] { return static_cast<NameCode>(in.bits(code_bits)); });
    return zones;
}

void write_roster_fields(BitWriter& out, const UnitRecord& record) {
    out.flag(record.continues);
    out.flag(record.restates);
    out.number(record.retired.size());
    for (const auto& [node, generation] : record.retired) {
        write_node(out, node);
        out.number(generation);
    }
    out.number(record.amended.size());
    for (const auto& [label, loses_name, founding_zones] : record.amended) {
        write_node(out, label.id);
        out.flag(loses_name);
        write_label(out, label);
        if (states_founding_zones(record)) {
            write_founding_zones(out, founding_zones);
        }
    }
}

void read_roster_fields(BitReader& in, std::uint64_t kind, UnitRecord& record) {
    record.continues = in.flag();
    record.restates = in.flag();
    for (std::uint64_t left = in.number_up_to(order_voided_max); left > 0; --left) {
        const NodeId node = read_node(in);
        record.retired[node] = read_generation(in);
    }
    record.amended.resize(in.number_up_to(command_bytes_max / sizeof(NodeId)));
    for (Amendment& amendment : record.amended) {
        const NodeId node = read_node(in);
        amendment.loses_name = in.flag();
        amendment.label = read_label(in, node);
        if (kind == founding_zones_kind) {
            amendment.founding_zones = read_founding_zones(in);
        }
    }
}

void write_fields(BitWriter& out, const UnitRecord& order) {
    const bool is_of_roster =
        !order.retired.empty() || !order.amended.empty() || order.continues || order.restates;
    require(order.salt || !is_of_roster, "a change to the roster has a salt");
    const std::uint64_t plain_kind = order.salt ? salted_kind : unsalted_kind;
    const std::uint64_t kind_of_roster = states_founding_zones(order) ? founding_zones_kind : roster_kind;
    out.number(is_of_roster ? kind_of_roster : plain_kind);
    out.number(order.number - 1);
    out.raw(order.previous);
    write_nodes(out, order.voided);
    write_keys(out, order.consoles);
    if (order.salt) {
        out.bits(*order.salt, salt_bits);
    }
    if (is_of_roster) {
        write_roster_fields(out, order);
    }
}

UnitRecord read_unit_order(BitReader& in, std::uint64_t kind) {
    UnitRecord order{.number = read_number(in)};
    read_bytes(in, order.previous);
    order.voided = read_nodes(in, order_voided_max);
    read_keys(in, order.consoles, order_consoles_max);
    if (kind != unsalted_kind) {
        order.salt = in.bits(salt_bits);
    }
    if (kind == roster_kind || kind == founding_zones_kind) {
        read_roster_fields(in, kind, order);
    }
    return order;
}

void write_fields(BitWriter& out, const Enrolment& enrolment) {
    out.number(enrolment_kind);
    write_node(out, enrolment.id);
    out.flag(enrolment.role == Role::console);
    out.number(enrolment.incarnation.generation);
    out.bits(enrolment.incarnation.salt, salt_bits);
    out.flag(enrolment.label.has_value());
    if (enrolment.label) {
        write_label(out, *enrolment.label);
    }
    out.number(enrolment.own_since);
    out.raw(enrolment.key);
}

Enrolment read_enrolment(BitReader& in) {
    Enrolment enrolment{.id = read_node(in),
                        .role = in.flag() ? Role::console : Role::relay,
                        .incarnation = {read_generation(in), in.bits(salt_bits)}};
    if (in.flag()) {
        enrolment.label = read_label(in, enrolment.id);
    }
    enrolment.own_since = static_cast<AdminNumber>(in.number_up_to(~AdminNumber{0}));
    read_bytes(in, enrolment.key);
    return enrolment;
}

void write_fields(BitWriter& out, const KeyPage& page) {
    out.number(page.group_bits.empty() ? page_kind : grouped_page_kind);
    out.number(page.number - 1);
    out.raw(page.order);
    out.number(page.pages - 1);
    out.number(page.page);
    write_keys(out, page.wraps);
    if (!page.group_bits.empty()) {
        for (const auto& [node, wrap] : page.wraps) {
            out.number(page.group_bits.contains(node) ? page.group_bits.at(node) : 0);
        }
    }
}

KeyPage read_key_page(BitReader& in, std::uint64_t kind) {
    KeyPage page{.number = read_number(in)};
    read_bytes(in, page.order);
    page.pages = in.number_up_to(key_pages_max - 1) + 1;
    page.page = in.number_up_to(page.pages - 1);
    read_keys(in, page.wraps, page_wraps_max);
    if (kind == grouped_page_kind) {
        for (const auto& [node, wrap] : page.wraps) {
            if (const auto bits = static_cast<unsigned>(in.number_up_to(IdGroup::bits_max)); bits > 0) {
                page.group_bits[node] = bits;
            }
        }
    }
    return page;
}

void write_fields(BitWriter& out, const GoOnRecord& order) {
    out.number(go_on_kind);
    out.number(order.view);
    out.number(order.view_name);
    out.number(order.serial);
    write_nodes(out, order.gone);
    write_node(out, order.stand_in);
}

GoOnRecord read_go_on_order(BitReader& in) {
    return {.view = static_cast<ViewNumber>(in.number_up_to(~ViewNumber{0})),
            .view_name = static_cast<std::uint32_t>(in.number_up_to(~std::uint32_t{0})),
            .serial = in.number_up_to(go_on_serial_max),
            .gone = read_nodes(in, founders_max),
            .stand_in = read_node(in)};
}

BitWriter unsigned_part(const AdminRecord& record) {
    BitWriter out;
    out.raw(order_mark);
    std::visit([&](const auto& kind) { write_fields(out, kind); }, record);
    return out;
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
            order = read_unit_order(in, kind);
            break;
        case page_kind:
        case grouped_page_kind:
            order = read_key_page(in, kind);
            break;
        case go_on_kind:
            order = read_go_on_order(in);
            break;
        case enrolment_kind:
            order = read_enrolment(in);
            break;
        default:
            return std::nullopt;
    }
    in.raw(signature_bytes);
    return in.ok() && in.bits_left() == 0 ? std::optional{std::move(order)} : std::nullopt;
}

// Release 2.0.0 listed consoles here, and spoke only for the sender.
Bytes introduction() {
    BitWriter out;
    out.raw(order_mark);
    out.number(introduction_kind);
    write_nodes(out, {});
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

bool is_order_of(const PublicKey& authority, ByteView signed_order) {
    return signed_order.size() > signature_bytes &&
           is_signed_by(authority, signed_order.first(signed_order.size() - signature_bytes),
                        signed_order.last(signature_bytes));
}

}  // namespace emberline
