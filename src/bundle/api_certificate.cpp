#include "bundle/api_certificate.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "bundle/private_files.h"
#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "core/port/crypto.h"

namespace emberline {
namespace {

using Key = std::shared_ptr<EVP_PKEY>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Memory = std::unique_ptr<BIO, decltype(&BIO_free)>;

constexpr std::array<std::string_view, 5> private_domains{"internal", "local", "lan", "home.arpa",
                                                          "localhost"};

// Browsers take no Ed25519 certificates, so this is P-256, read as the ECPrivateKey of RFC 5915.
Key derive_p256(const NodeKey& secret, std::string_view purpose) {
    auto scalar = derive_key<std::array<std::uint8_t, 32>>(secret, purpose);
    scalar.front() &= 0x7FU;  // below the group's order
    const Bytes encoded = bytes_from_hex("30310201010420" + key_to_hex(scalar) + "a00a06082a8648ce3d030107");
    const std::uint8_t* start = encoded.data();
    Key key{d2i_PrivateKey(EVP_PKEY_EC, nullptr, &start, std::ssize(encoded)), EVP_PKEY_free};
    require(key != nullptr, "OpenSSL reads a P-256 key");
    return key;
}

// A replacement shares `own` with the unit before it.
const NodeKey& secret_of(const Credentials& credentials) {
    return credentials.generation_keys.empty() ? credentials.own : credentials.generation_keys.back();
}

bool is_address(std::string_view name) {
    const std::unique_ptr<ASN1_OCTET_STRING, decltype(&ASN1_OCTET_STRING_free)> address{
        a2i_IPADDRESS(std::string{name}.c_str()), ASN1_OCTET_STRING_free};
    return address != nullptr;
}

void set_name(X509_NAME* name, const std::string& title) {
    const Bytes text(title.begin(), title.end());
    require(X509_NAME_add_entry_by_NID(name, NID_commonName, MBSTRING_UTF8, text.data(),
                                       static_cast<int>(text.size()), -1, 0) == 1,
            "OpenSSL takes a certificate's name");
}

// It never expires (RFC 5280, 4.1.2.5), since neither a unit nor a wall display need know the date.
Certificate draft(const Key& key, const std::string& title) {
    Certificate made{X509_new(), X509_free};
    require(made && X509_set_version(made.get(), X509_VERSION_3) == 1 &&
                ASN1_INTEGER_set_uint64(X509_get_serialNumber(made.get()), fresh_number() | 1U) == 1 &&
                ASN1_TIME_set_string_X509(X509_getm_notBefore(made.get()), "19700101000000Z") == 1 &&
                ASN1_TIME_set_string_X509(X509_getm_notAfter(made.get()), "99991231235959Z") == 1 &&
                X509_set_pubkey(made.get(), key.get()) == 1,
            "OpenSSL drafts a certificate");
    set_name(X509_get_subject_name(made.get()), title);
    return made;
}

void sign_with(X509& subject, X509& issuer, const Key& key,
               std::vector<std::pair<int, std::string>> extensions) {
    require(X509_set_issuer_name(&subject, X509_get_subject_name(&issuer)) == 1, "OpenSSL copies a name");
    extensions.insert(extensions.end(), {{NID_ext_key_usage, "serverAuth"},
                                         {NID_subject_key_identifier, "hash"},
                                         {NID_authority_key_identifier, "keyid:always"}});
    X509V3_CTX context{};
    X509V3_set_ctx(&context, &issuer, &subject, nullptr, nullptr, 0);
    for (const auto& [kind, text] : extensions) {
        const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension{
            X509V3_EXT_nconf_nid(nullptr, &context, kind, text.c_str()), X509_EXTENSION_free};
        require(extension && X509_add_ext(&subject, extension.get(), -1) == 1, "OpenSSL takes an extension");
    }
    require(X509_sign(&subject, key.get(), EVP_sha256()) > 0, "OpenSSL signs a certificate");
}

Certificate make_root(const Key& key, const std::string& title) {
    Certificate root = draft(key, title);
    sign_with(*root, *root, key,
              {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
               {NID_key_usage, "critical,keyCertSign"},
               {NID_name_constraints,
                fmt::format("critical,permitted;DNS:{}", fmt::join(private_domains, ",permitted;DNS:"))}});
    return root;
}

std::string pem_of(const std::function<int(BIO*)>& write) {
    const Memory memory{BIO_new(BIO_s_mem()), BIO_free};
    require(memory && write(memory.get()) == 1, "OpenSSL writes PEM");
    std::string text(BIO_ctrl_pending(memory.get()), '\0');
    BIO_read(memory.get(), text.data(), static_cast<int>(text.size()));
    return text;
}

std::string pem_of(const Certificate& certificate) {
    return pem_of([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
}

bool holds_certificate_of(const std::filesystem::path& path, const Key& key) {
    try {
        const std::string text = read_small_file(path);
        const Memory memory{BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
        const Certificate held{PEM_read_bio_X509(memory.get(), nullptr, nullptr, nullptr), X509_free};
        return held && X509_verify(held.get(), key.get()) == 1;
    } catch (const InputError&) {
        return false;
    }
}

}  // namespace

bool is_certifiable_name(std::string_view name) {
    const auto has_only = [name](std::string_view signs) {
        return std::ranges::all_of(name, [signs](char each) {
            return std::isalnum(static_cast<unsigned char>(each)) != 0 ||
                   signs.find(each) != std::string_view::npos;
        });
    };
    const auto is_under = [dotted = fmt::format(".{}", name)](std::string_view domain) {
        return boost::iends_with(dotted, fmt::format(".{}", domain));
    };
    return (has_only(".:") && is_address(name)) ||
           (has_only(".-") && std::ranges::any_of(private_domains, is_under));
}

ApiAuthority::ApiAuthority(const NodeKey& secret, std::string title)
    : secret_(secret), title_(std::move(title)), key_(derive_p256(secret, "api authority")) {}

ApiAuthority::ApiAuthority(const NodeConfig& config)
    : ApiAuthority(
          secret_of(config.credentials),
          fmt::format("Emberline node {} of mesh {}", fmt::underlying(config.id), hex_name(config.mesh))) {}

std::string ApiAuthority::certificate() const {
    return pem_of(make_root(key_, title_));
}

void ApiAuthority::keep_certificate(const std::filesystem::path& folder) const {
    if (!holds_certificate_of(folder / bundle_certificate_file, key_)) {
        write_private_file(folder / bundle_certificate_file, certificate());
    }
}

ServerIdentity ApiAuthority::issue(std::span<const std::string> names) const {
    std::string listed = fmt::format("DNS:{}", any_node_name);
    for (const std::string& name : names) {
        if (is_certifiable_name(name)) {
            listed += fmt::format(",{}:{}", is_address(name) ? "IP" : "DNS", name);
        }
    }
    const Key key = derive_p256(secret_, "api server");
    const Certificate server = draft(key, "The API of " + title_);
    sign_with(*server, *make_root(key_, title_), key_,
              {{NID_basic_constraints, "critical,CA:FALSE"},
               {NID_key_usage, "critical,digitalSignature"},
               {NID_subject_alt_name, listed}});
    return {pem_of(server), pem_of([&](BIO* out) {
                return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
            })};
}

}  // namespace emberline
