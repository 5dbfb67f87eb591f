; Installs an office for one user, with no administrator but for the start at boot. See journal/windows-installer.md.

Target amd64-unicode
ManifestDPIAware true
RequestExecutionLevel user
AllowSkipFiles off
!include LogicLib.nsh
!include MUI2.nsh
!include WinVer.nsh
!include x64.nsh

!define START_KEY "Software\Microsoft\Windows\CurrentVersion\Run"
!define APP_KEY "Software\Microsoft\Windows\CurrentVersion\Uninstall\splitlap"
!define PYTHONW "$INSTDIR\python\pythonw.exe"
!define PAGE "-m splitlap page"
!define TASK '/TN "splitlap-$User"'

Var User

Name "splitlap"
OutFile "${OUT}"
BrandingText "splitlap ${VERSION}"
InstallDir "$LOCALAPPDATA\Programs\splitlap"

!define MUI_ICON splitlap.ico
!define MUI_UNICON splitlap.ico
!define MUI_WELCOMEPAGE_TEXT "This installs splitlap for your account, or upgrades it and keeps your settings.$\n$\nIt starts with this computer, if you allow that when Windows asks, and otherwise when you sign in. It reads no document and sends nothing until you say so on its page."
!define MUI_FINISHPAGE_TEXT "splitlap is installed. The shortcut on your desktop opens your office's page."
!define MUI_FINISHPAGE_RUN "${PYTHONW}"
!define MUI_FINISHPAGE_RUN_PARAMETERS "${PAGE}"
!define MUI_FINISHPAGE_RUN_TEXT "Open the page now"
!define MUI_UNCONFIRMPAGE_TEXT_TOP "This keeps $PROFILE\splitlap-office, with your key, the copy of your text and your models. To leave the job and erase that copy, first use Leave on the page."
!insertmacro MUI_PAGE_WELCOME
!insertmacro MUI_PAGE_INSTFILES
!insertmacro MUI_PAGE_FINISH
!insertmacro MUI_UNPAGE_CONFIRM
!insertmacro MUI_UNPAGE_INSTFILES
!insertmacro MUI_LANGUAGE English

!macro Fail why
  MessageBox MB_ICONSTOP "${why}" /SD IDOK
  SetErrorLevel 2
  Abort
!macroend

; With the Python in that folder. "error" means that there is none, so none is running either.
!macro Stop with
  Delete "$PROFILE\splitlap-office\standing-in"  ; that one may be out of reach, but then it ends
  nsExec::ExecToLog '"$INSTDIR\${with}\python.exe" "$INSTDIR\stop.py" "$INSTDIR\python"'
  Pop $0
  ${If} $0 != 0
  ${AndIf} $0 != error
    !insertmacro Fail "splitlap could not be stopped. Restart this computer, and try again."
  ${EndIf}
!macroend

; Only an administrator may change a task that starts with the box. If none does, the rest works.
!macro Schedule words
  nsExec::Exec '"$SYSDIR\schtasks.exe" ${words} ${TASK} /F'
  Pop $0
  ${If} $0 != 0
  ${AndIfNot} ${Silent}
    ExecShellWait runas "$SYSDIR\schtasks.exe" '${words} ${TASK} /F' SW_HIDE
  ${EndIf}
!macroend

Function un.onInit
  ReadEnvStr $User USERNAME
FunctionEnd

Function .onInit
  ReadEnvStr $User USERNAME
  ${IfNot} ${IsNativeAMD64}
  ${OrIfNot} ${AtLeastWin10}
    !insertmacro Fail "splitlap needs 64-bit Windows 10 or later, on an Intel or AMD processor."
  ${EndIf}
FunctionEnd

Section
  ; The last release runs on until this one is whole, and is known to start.
  RMDir /r "$INSTDIR\new"
  RMDir /r "$INSTDIR\old"
  SetOutPath "$INSTDIR\new"
  File /r /x __pycache__ /x *.pdb /x *.lib /x *.h /x conda-meta /x Library "${PYTHON}\*"
  File python311._pth  ; with it, this Python ignores any other on the box
  SetOutPath "$INSTDIR\new\Lib\site-packages\splitlap\learning\kernels"
  File "${PYTHON}\Lib\site-packages\splitlap\learning\kernels\*.h"  ; they name the builds
  SetOutPath "$INSTDIR"
  File stop.py
  File task.py
  File splitlap.cmd
  File splitlap.ico
  DetailPrint "Trying it. This takes a minute or two."
  nsExec::ExecToLog '"$INSTDIR\new\python.exe" -c "import splitlap.cli.client, splitlap.cli.page"'
  Pop $0
  ${If} $0 != 0
    RMDir /r "$INSTDIR\new"
    !insertmacro Fail "This release does not start here, so nothing was changed. Show the details to the operator."
  ${EndIf}

  !insertmacro Stop new
  ; A virus scanner may hold a new file for a while.
  ${For} $1 1 60
    Rename "$INSTDIR\python" "$INSTDIR\old"
    Rename "$INSTDIR\new" "$INSTDIR\python"
    ${IfNotThen} ${FileExists} "$INSTDIR\new\*" ${|} ${ExitFor} ${|}
    Sleep 1000
  ${Next}
  ${If} ${FileExists} "$INSTDIR\new\*"
    Rename "$INSTDIR\old" "$INSTDIR\python"
    !insertmacro Fail "splitlap's folder is in use. Restart this computer, and run this again."
  ${EndIf}
  RMDir /r "$INSTDIR\old"

  WriteUninstaller "$INSTDIR\uninstall.exe"
  CreateShortcut "$DESKTOP\splitlap.lnk" "${PYTHONW}" "${PAGE}" "$INSTDIR\splitlap.ico"
  CreateShortcut "$SMPROGRAMS\splitlap.lnk" "${PYTHONW}" "${PAGE}" "$INSTDIR\splitlap.ico"
  WriteRegStr HKCU "${START_KEY}" splitlap '"${PYTHONW}" ${PAGE} --no-browser'
  WriteRegStr HKCU "${APP_KEY}" DisplayName splitlap
  WriteRegStr HKCU "${APP_KEY}" DisplayVersion "${VERSION}"
  WriteRegStr HKCU "${APP_KEY}" DisplayIcon "$INSTDIR\splitlap.ico"
  WriteRegStr HKCU "${APP_KEY}" UninstallString '"$INSTDIR\uninstall.exe"'
  WriteRegDWORD HKCU "${APP_KEY}" NoModify 1
  WriteRegDWORD HKCU "${APP_KEY}" NoRepair 1
  Exec '"${PYTHONW}" ${PAGE} --no-browser'
  nsExec::ExecToLog '"$INSTDIR\python\python.exe" "$INSTDIR\task.py" "$INSTDIR\task.xml"'
  Pop $0
  !insertmacro Schedule `/Create /XML "$INSTDIR\task.xml"`
SectionEnd

Section Uninstall
  !insertmacro Schedule /Delete
  !insertmacro Stop python
  DeleteRegValue HKCU "${START_KEY}" splitlap
  DeleteRegKey HKCU "${APP_KEY}"
  Delete "$DESKTOP\splitlap.lnk"
  Delete "$SMPROGRAMS\splitlap.lnk"
  RMDir /r "$INSTDIR\python"
  RMDir /r "$INSTDIR\new"
  RMDir /r "$INSTDIR\old"
  Delete "$INSTDIR\stop.py"
  Delete "$INSTDIR\task.*"
  Delete "$INSTDIR\splitlap.*"
  Delete "$INSTDIR\uninstall.exe"
  RMDir "$INSTDIR"
SectionEnd
