#include "core/service/admin/admin_record.h"

#include "core/base/bits.h"
#include "core/base/require.h"
#include "core/service/proof/crypto.h"

namespace emberline {

namespace {

// Not text in any encoding, and too long to come about by chance.
constexpr std::array<std::uint8_t, 8> order_mark{0xff, 0x00, 'o', 'r', 'd', 'e', 'r', 0xe7};

// The other kinds are numbered by their place in AdminRecord.
constexpr std::uint64_t salted_kind = std::variant_size_v<AdminRecord>;
constexpr std::uint64_t introduction_kind = salted_kind + 1;
constexpr std::uint64_t key_list_kind = introduction_kind + 1;
constexpr std::size_t introduced_max = (command_bytes_max - 2 * order_mark.size()) / sizeof(NodeId);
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

void write_fields(BitWriter& out, const UnitRecord& order) {
    out.number(order.number - 1);
    out.raw(order.previous);
    write_nodes(out, order.voided);
    write_keys(out, order.consoles);
    if (order.salt) {
        out.bits(*order.salt, salt_bits);
    }
}

UnitRecord read_unit_order(BitReader& in, bool is_salted) {
    UnitRecord order{.number = read_number(in)};
    read_bytes(in, order.previous);
    order.voided = read_nodes(in, order_voided_max);
    read_keys(in, order.consoles, order_consoles_max);
    if (is_salted) {
        order.salt = in.bits(salt_bits);
    }
    return order;
}

void write_fields(BitWriter& out, const KeyPage& page) {
    out.number(page.number - 1);
    out.raw(page.order);
    out.number(page.pages - 1);
    out.number(page.page);
    write_keys(out, page.wraps);
}

KeyPage read_key_page(BitReader& in) {
    KeyPage page{.number = read_number(in)};
    read_bytes(in, page.order);
    page.pages = in.number_up_to(key_pages_max - 1) + 1;
    page.page = in.number_up_to(page.pages - 1);
    read_keys(in, page.wraps, page_wraps_max);
    return page;
}

void write_fields(BitWriter& out, const GoOnRecord& order) {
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

Bytes sign_admin_record(const SigningKey& authority, const AdminRecord& order) {
    BitWriter out;
    out.raw(order_mark);
    const auto* const of_units = std::get_if<UnitRecord>(&order);
    out.number(of_units != nullptr && of_units->salt ? salted_kind : order.index());
    std::visit([&](const auto& kind) { write_fields(out, kind); }, order);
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
    if (const std::uint64_t kind = in.number_up_to(salted_kind); kind == 0 || kind == salted_kind) {
        order = read_unit_order(in, kind == salted_kind);
    } else if (kind == 1) {
        order = read_key_page(in);
    } else {
        order = read_go_on_order(in);
    }
    in.raw(signature_bytes);
    return in.ok() && in.bits_left() == 0 ? std::optional{std::move(order)} : std::nullopt;
}

// A list that does not fit is left empty.
Bytes write_introduction(const std::vector<NodeId>& consoles) {
    BitWriter out;
    out.raw(order_mark);
    out.number(introduction_kind);
    write_nodes(out, consoles.size() <= introduced_max ? consoles : std::vector<NodeId>{});
    return std::move(out).take();
}

std::optional<std::vector<NodeId>> read_introduction(ByteView payload) {
    if (!has_admin_mark(payload)) {
        return std::nullopt;
    }
    BitReader in{payload.subspan(order_mark.size())};
    const bool is_one = in.number() == introduction_kind;
    std::vector<NodeId> consoles = read_nodes(in, introduced_max);
    return is_one && in.ok() && !consoles.empty() ? std::optional{std::move(consoles)} : std::nullopt;
}

Bytes mark_key_list(ByteView list) {
    BitWriter out;
    out.raw(order_mark);
    out.number(key_list_kind);
    out.raw(list);
    return std::move(out).take();
}

ByteView key_list_in(ByteView payload) {
    BitReader in{has_admin_mark(payload) ? payload.subspan(order_mark.size()) : ByteView{}};
    return in.number() == key_list_kind && in.ok() ? in.rest() : ByteView{};
}

bool is_order_of(const PublicKey& authority, ByteView signed_order) {
    return signed_order.size() > signature_bytes &&
           is_signed_by(authority, signed_order.first(signed_order.size() - signature_bytes),
                        signed_order.last(signature_bytes));
}

}  // namespace emberline
