#include "store/store.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "core/base/require.h"
#include "core/port/folder_owner.h"
#include "store/database.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr const char* database_name = "node.db";
constexpr const char* journal_name = "node.db-wal";
constexpr const char* draft_name = "rebuilt.db";
constexpr const char* replacement_name = "replacement.db";  // a draft that is whole and synced
constexpr const char* damaged_prefix = "damaged-";
constexpr const char* seal_name = "seal";
constexpr std::chrono::minutes check_interval{10};  // a check of a long log holds writes up for seconds

fs::path usable_folder(const fs::path& folder) {
    std::error_code error;
    if (fs::create_directories(folder, error)) {
        fs::permissions(folder, fs::perms::owner_all);
        sync_folder(folder / "..");
    }
    if (error) {
        throw InputError(fmt::format("cannot use {} as a data folder: {}", folder.string(), error.message()));
    }
    const fs::path database = folder / database_name;
    if (::access(database.c_str(), R_OK | W_OK) != 0 && errno == EACCES) {
        throw InputError(fmt::format("this user may not read and write {}", database.string()));
    }
    return folder;
}

// A killed process, or a copy of the folder, may have left writes that only the page cache has. They would be
// read as saved, and a power cut could then take them back. This must come before SQLite opens the files,
// since closing any descriptor drops the process's locks on them.
void sync_leftovers(const fs::path& folder) {
    for (const char* name : {database_name, journal_name, "."}) {
        try {
            if (fs::exists(folder / name)) {
                File{folder / name, O_RDONLY}.sync();
            }
        } catch (const std::system_error& error) {
            spdlog::warn("{}", error.what());  // Store::settle_journal() writes it all again
        }
    }
}

std::optional<Seal> read_seal_copy(const fs::path& path) {
    std::ostringstream text;  // unlike an iterator, this takes a read error for the file's end
    text << std::ifstream{path, std::ios::binary}.rdbuf();
    const std::string stored = text.str();
    return decode_seal(Bytes{stored.begin(), stored.end()});
}

}  // namespace

Store::Store(const fs::path& folder, MeshId mesh, NodeId node)
    : folder_(usable_folder(folder)),
      lock_(folder, O_RDONLY | O_DIRECTORY),
      seal_{.mesh = mesh, .node = node} {
    if (!lock_.try_lock()) {
        throw InputError(fmt::format("another emberline process is using {}", folder.string()));
    }
    const std::optional<Seal> copy = read_seal_copy(folder_ / seal_name);
    if (copy) {
        check_owner(*copy);
    }
    if (fs::exists(folder_ / replacement_name)) {
        put_replacement_in_place();
    }
    if (fs::exists(folder_ / database_name)) {
        open_existing(copy);
    } else if (fs::exists(folder_ / seal_name)) {
        damage_ = fmt::format("{} is missing", database_name);
    }
    if (copy) {
        seal_.commits = std::max(seal_.commits, copy->commits);
        seal_.highest_index = std::max(seal_.highest_index, copy->highest_index);
    }
    damage_pending_ = !damage_.empty();
    needs_rebuild_ = needs_rebuild_ || damage_pending_ || !writer_;
    try {
        if (!needs_rebuild_) {
            settle_journal();
        }
    } catch (const std::runtime_error& error) {
        spdlog::warn("cannot write to {} yet: {}", database_name, error.what());  // each write tries again
    }
}

Store::~Store() = default;

void Store::open() {
    auto writer = std::make_unique<Database>(folder_ / database_name);
    auto reader = std::make_unique<Database>(folder_ / database_name);
    writer_ = std::move(writer);
    reader_ = std::move(reader);
    for (const char* name : {database_name, journal_name}) {
        open_files_[folder_ / name] = id_of_file(folder_ / name);
    }
    journal_settled_ = false;
}

void Store::open_existing(const std::optional<Seal>& copy) {
    sync_leftovers(folder_);
    try {
        open();
        inspect(copy);
    } catch (const SqliteError& error) {
        if (error.kind() == SqliteError::Kind::passing) {
            throw InputError(fmt::format("cannot read the data in {}: {}", folder_.string(), error.what()));
        }
        write_protected_ = error.kind() == SqliteError::Kind::write_protected;
        damage_ = fmt::format("{} is {}: {}", database_name, write_protected_ ? "unusable" : "unreadable",
                              error.what());
        reader_.reset();
        writer_.reset();
        open_files_.clear();
    }
}

// When a sync fails, Linux marks its pages clean, so no later sync writes them. The next process would read
// that commit from the page cache and append to it, and a power cut would end the log at the hole. A
// checkpoint writes everything afresh. The emptied log is synced too, or its old start could come back over
// newer pages.
void Store::settle_journal() {
    if (!journal_settled_) {
        writer_->checkpoint();
        if (fs::exists(folder_ / journal_name)) {
            File{folder_ / journal_name, O_RDONLY}.sync();  // SQLite holds no lock on this file
        }
        journal_settled_ = true;
    }
}

bool Store::has_lost_its_files() const {
    const std::scoped_lock lock{reader_mutex_};
    return std::ranges::any_of(
        open_files_, [](const auto& file) { return file.second && id_of_file(file.first) != file.second; });
}

// Writes to a removed file succeed, and are gone at the next start.
void Store::require_files() const {
    if (has_lost_its_files()) {
        throw std::runtime_error(
            fmt::format("the files in {} were removed or replaced; restart this node", folder_.string()));
    }
}

void Store::check_owner(const Seal& seal) const {
    check_folder_owner(folder_.string(), {seal.format, seal.mesh, seal.node}, seal_.mesh, seal_.node);
}

void Store::inspect(const std::optional<Seal>& copy) {
    const std::optional<Seal> saved = writer_->read_seal();
    if (saved) {
        check_owner(*saved);
        seal_ = *saved;
        seal_.format = disk_format_version;
    }
    needs_rebuild_ = !writer_->is_well_formed(Database::Extent::records);
    const Recovered found = writer_->read_records();
    for (const auto& [key, value] : found.records) {
        records_digest_ += record_checksums_[key] = record_checksum(key, value);
    }
    if (!saved || found.damaged || saved->records_digest != records_digest_) {
        damage_ = fmt::format("{} has lost some of its records", database_name);
    } else if (copy && copy->commits > saved->commits) {
        damage_ =
            fmt::format("{} has lost its last {} writes", database_name, copy->commits - saved->commits);
    }
}

Recovered Store::recover() {
    return {.records = writer_ ? writer_->read_records().records : Records{}, .damaged = damage_pending_};
}

std::optional<Bytes> Store::read_entry(LogIndex index) const {
    const std::scoped_lock lock{reader_mutex_};
    std::optional<Bytes> entry;
    try {
        entry = reader_ ? reader_->read_entry(index) : std::nullopt;
    } catch (const SqliteError& error) {
        spdlog::debug("cannot read entry {}: {}", index, error.what());  // it is refilled like any lost one
    }
    if (!entry) {
        read_missed_ = true;
    }
    return entry;
}

// An entry that is gone may be a sign of worse, which a refill would write into.
bool Store::fails_check() {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_check_ || !read_missed_.exchange(false)) {
        return false;
    }
    next_check_ = now + check_interval;
    return !writer_->is_well_formed(Database::Extent::whole_file);
}

void Store::write(const WriteBatch& batch) {
    if (write_protected_) {
        throw std::runtime_error(fmt::format(
            "{} was write-protected when this node started; mend that, and restart it", folder_.string()));
    }
    require_files();
    needs_rebuild_ = needs_rebuild_ || fails_check();
    if (!needs_rebuild_) {
        try {
            commit(batch);
            return;
        } catch (const SqliteError& error) {
            if (!error.is_damage()) {
                throw;
            }
            spdlog::error("{} is damaged: {}", database_name, error.what());
            needs_rebuild_ = true;
        }
    }
    rebuild();
    commit(batch);
}

void Store::commit(const WriteBatch& batch) {
    // The digest follows what was asked for, whether or not this attempt works: the next one repeats it.
    for (const auto& [key, value] : batch.records) {
        std::uint64_t& kept = record_checksums_[key];
        records_digest_ -= kept;
        if (value) {
            records_digest_ += kept = record_checksum(key, *value);
        } else {
            record_checksums_.erase(key);
        }
    }
    Seal next = seal_;
    ++next.commits;
    next.records_digest = records_digest_;
    settle_journal();
    writer_->commit([&] {
        for (const auto& [key, value] : batch.records) {
            value ? writer_->put_record(key, *value) : writer_->erase_record(key);
        }
        for (const auto& [index, entry] : batch.entries) {
            writer_->put_entry(index, entry);
            next.highest_index = std::max(next.highest_index, index);
        }
        writer_->put_seal(next);
    });
    require_files();
    seal_ = next;
    damage_pending_ = false;
    copy_seal();
}

// The copy is never synced, and is written after the commit, so it can lag but never lead.
void Store::copy_seal() noexcept {
    try {
        if (!seal_copy_) {
            seal_copy_.emplace(folder_ / seal_name, O_WRONLY | O_CREAT);
        }
        const Bytes stored = encode_seal(seal_);
        seal_copy_->write_at_start(std::string{stored.begin(), stored.end()});
    } catch (const std::exception& error) {
        spdlog::warn("{}", error.what());
    }
}

// SQLite cannot write past a damaged page, so what is sound moves to a new file. The first file is made
// in the same way, from nothing. A retry, or the next start, goes on from where an attempt failed.
void Store::rebuild() {
    const fs::path draft = folder_ / draft_name;
    if (!replacement_made_) {
        try {
            Database::create(draft, [&](Database& to) { copy_sound_rows(to); });
            fs::rename(draft, folder_ / replacement_name);
            replacement_made_ = true;
        } catch (...) {
            std::error_code ignored;
            fs::remove(draft, ignored);  // the disk may be full of it
            throw;
        }
    }
    const std::scoped_lock lock{reader_mutex_};
    reader_.reset();
    writer_.reset();
    open_files_.clear();
    put_replacement_in_place();
    open();
    needs_rebuild_ = replacement_made_ = false;
}

void Store::put_replacement_in_place() {
    if (fs::exists(folder_ / replacement_name)) {
        sync_folder(folder_);
        // In this order, a power cut never leaves a database with the wrong journal.
        for (const std::string name : {database_name, journal_name}) {
            if (fs::exists(folder_ / name)) {
                fs::rename(folder_ / name, folder_ / (damaged_prefix + name));
                sync_folder(folder_);
                spdlog::warn("rebuilt {}; the old one is kept as {}{}", name, damaged_prefix, name);
            }
        }
        fs::rename(folder_ / replacement_name, folder_ / database_name);
    }
    sync_folder(folder_);
}

void Store::copy_sound_rows(Database& to) {
    // Damage must show again at the next boot unless a commit comes first, and a missing seal shows it.
    // Damage found later than the boot shows through the digest.
    if (!damage_pending_ && (writer_ || seal_.commits == 0)) {
        to.put_seal(seal_);
    }
    if (!writer_) {
        return;
    }
    for (const auto& [key, value] : writer_->read_records().records) {
        to.put_record(key, value);
    }
    // Each entry is looked up alone, so that a damaged page costs only those beneath it.
    for (LogIndex index = 1; index <= seal_.highest_index; ++index) {
        if (const std::optional<Bytes> entry = writer_->read_entry(index)) {
            to.put_entry(index, *entry);
        }
    }
}

}  // namespace emberline
